#!/bin/bash
# The site's own tool snapshots a child in the transaction that farsnap's snapshot would have had. ZFS tries again and
# succeeds, but the source publishes the sound child as a directory that gives EIO. Breaks ZFS2, ZFS6, READ2, B7.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
guest <<'SCRIPT'
must zfs create tank/data
must zfs create tank/data/child
must zfs create tank/other
echo hello >/tank/data/child/f
up tank/data
if control; then busy=tank/other; else busy=tank/data/child; fi
for tool in a b; do
	(for ((n = 0; ; n++)); do zfs snapshot $busy@$tool$n; done) &
done
# A user's writes make transactions last, as on any server in use.
(while :; do dd if=/dev/zero of=/tank/other/load bs=1M count=20 2>/dev/null; done) &
for round in $(seq 12); do
	must snap
	got=$(on worker-0 run --at /tmp/disks -- cat /tmp/disks/child/f 2>/tmp/said) &&
		[ "$got" = hello ] || bug "in round $round a new job read '$got' ($(cat /tmp/said)); status: $(on source status | grep -m 1 -A 1 'be read')"
done
held "each job read the child"
SCRIPT
