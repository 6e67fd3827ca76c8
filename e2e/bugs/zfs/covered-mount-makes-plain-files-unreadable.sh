#!/bin/bash
# A job reads each plain file of its snapshot (B1). With follow, something was mounted below the dataset's mount point before the dataset
# was, as fstab may at a boot. Users see only the dataset's own directory there, but it gives jobs EIO. The control has no such mount.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
guest <<'SCRIPT'
control || { mkdir -p /tank/data/scratch && must mount -t tmpfs tmpfs /tank/data/scratch; }
must zfs create -o overlay=on tank/data
must mkdir /tank/data/scratch
echo line >/tank/data/scratch/file
must zfs snapshot tank/data@auto_1
up tank/data --follow 'auto_*'
mkdir $W/other && must mount -t tmpfs tmpfs $W/other # any later mount on the machine
sleep 5
echo 2 >/tank/data/version
must zfs snapshot tank/data@auto_2
must snap
must view job
must [ "$(get $W/job/version)" = 2 ]
got=$(get $W/job/scratch/file)
[ "$got" = line ] || bug "the live file reads $(cat /tank/data/scratch/file), and the job gets: $got"
held "the plain file reads"
SCRIPT
