#!/bin/bash
# The tree's dataset is inside an encrypted one whose top is private. The pool is imported and its keys are loaded, as for a standby,
# and nothing is mounted. The source takes the bare mount point for the way in, so any user reads the tree. Breaks SEC5.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
guest <<'SCRIPT'
as_user() { setpriv --reuid 1000 --regid 1000 --clear-groups "$@" 2>&1; }
must zfs create $encrypted tank/clinic; must zfs create tank/clinic/data
chmod 700 /tank/clinic
echo secret >/tank/clinic/data/f
up tank/clinic/data
must view before
as_user cat $W/before/f | grep -q denied || broken "the first view doesn't deny it"
must lab kill source
must within 30 zpool export tank
must zpool import -d /tmp/disks tank
must zfs load-key -a
! control || must zfs mount -a
must lab start source
must snap
must view job
[ "$(get $W/job/f)" = secret ] || broken "root can't read the file"
got=$(as_user cat $W/job/f)
[ "$got" != secret ] || bug "uid 1000 reads the file in a view, and at the source gets: $(as_user cat /tank/clinic/data/f)"
held "uid 1000 gets: $got"
SCRIPT
