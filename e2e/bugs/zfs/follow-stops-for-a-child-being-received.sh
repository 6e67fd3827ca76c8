#!/bin/bash
# With follow, a new child is being received, so `zfs snapshot -r` skips it. docs/zfs.md says that it is left out until it has
# arrived, but the source adopts no snapshot of the whole tree for as long as that takes. Breaks ZFS2, ZFS7, TREE14.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
guest <<'SCRIPT'
must zfs create tank/data
must zfs create tank/elsewhere
head -c 4000000 /dev/urandom >/tank/elsewhere/big
must zfs snapshot tank/elsewhere@1
zfs send tank/elsewhere@1 >/tmp/stream
echo monday >/tank/data/f; must zfs snapshot -r tank/data@auto_1
up tank/data --follow 'auto_*'
if control; then must zfs receive -s tank/data/new </tmp/stream; else head -c 2000000 /tmp/stream | zfs receive -s tank/data/new; fi
must zfs list tank/data/new
for day in tuesday wednesday; do
	echo $day >/tank/data/f; must zfs snapshot -r tank/data@auto_$day
	said=$(snap 2>&1)
done
must view job
got=$(get $W/job/f)
[ "$got" = wednesday ] || bug "two snapshots later, a new job reads $got: $said"
held "a new job read $got"
SCRIPT
