#!/bin/bash
# The source's datasets are received and never mounted, and their mount points are in a directory that this machine lacks. The dataset above
# the top admits a group, and later only root. The source sees that, but keeps its first record, so the group reads files that it never
# could. Breaks SEC5. In the control that directory exists.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
guest <<'SCRIPT'
as_member() { setpriv --reuid 4320 --regid 4320 --clear-groups "$@" 2>&1; }
must zfs create tank/lab; must zfs create tank/lab/data
chgrp 4320 /tank/lab && chmod 750 /tank/lab
echo shared >/tank/lab/data/f
must zfs snapshot -r tank/lab@a1
zfs send -R tank/lab@a1 | zfs receive -u -o mountpoint=/export/lab tank/copy || broken "receive"
! control || mkdir /export
up tank/copy/data
must lab kill source
must sed -i '/^\[source.zfs\]/a follow = "a*"' $LAB/source.toml
must lab start source
must view before
[ "$(as_member cat $W/before/f)" = shared ] || broken "the group can't read the first snapshot"

chmod 700 /tank/lab
echo secret >/tank/lab/data/f
as_member cat /tank/lab/data/f | grep -q denied || broken "the sender doesn't deny it"
must zfs snapshot -r tank/lab@a2
zfs send -R -i @a1 tank/lab@a2 | zfs receive -u -o mountpoint=/export/lab tank/copy || broken "receive"
must within 90 snap
must view job
[ "$(get $W/job/f)" = secret ] || broken "root can't read the new file"
got=$(as_member cat $W/job/f)
[ "$got" != secret ] || bug "the group reads a file that was written after it was shut out. status: $(on source status | grep ^Health)"
held "the group gets: $got"
SCRIPT
