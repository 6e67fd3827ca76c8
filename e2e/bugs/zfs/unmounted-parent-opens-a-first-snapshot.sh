#!/bin/bash
# The tree's dataset is inside a private one, which isn't mounted when the source takes its first snapshot. There are no earlier
# directories to go by, so it records none, and any user reads the tree. In the control both are mounted. Breaks SEC5.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
guest <<'SCRIPT'
as_user() { setpriv --reuid 1000 --regid 1000 --clear-groups "$@" 2>&1; }
must zfs create tank/clinic; must zfs create tank/clinic/data
chmod 700 /tank/clinic
echo secret >/tank/clinic/data/f
as_user cat /tank/clinic/data/f | grep -q denied || broken "the source doesn't deny it"
control || must zfs unmount tank/clinic
up tank/clinic/data
must view job
[ "$(get $W/job/f)" = secret ] || broken "root can't read the file"
got=$(as_user cat $W/job/f)
[ "$got" != secret ] || bug "uid 1000 reads the file in a view. status: $(on source status | grep ^Health)"
held "uid 1000 gets: $got"
SCRIPT
