#!/bin/bash
# A nested mount gives EIO, never an empty directory (LIMIT4, B1). With follow, a new mount is there when the source starts. The site
# takes a snapshot while the source runs, and the mount goes before the adoption. In the control it is mounted after the start.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
guest <<'SCRIPT'
must zfs create tank/data
mkdir /tank/data/b $W/child && echo line >$W/child/file
must zfs snapshot tank/data@auto_1
up tank/data --follow 'auto_*'
must lab kill source
control || must mount --bind $W/child /tank/data/b
must lab start source
snap
! control || must mount --bind $W/child /tank/data/b
echo 2 >/tank/data/version
must zfs snapshot tank/data@auto_2
sleep 10
must umount /tank/data/b
must snap
must view job
must [ "$(get $W/job/version)" = 2 ]
got=$(get $W/job/b/file) # BusyBox's ls may hide errors.
[[ $got != *"No such file"* ]] || bug "the file was there at the snapshot, and the job gets: $got"
held "the job gets: $got"
SCRIPT
