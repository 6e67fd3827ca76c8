#!/bin/bash
# The link is fast and idle, a pin's hold takes a seventh of the room, and new data would fill the source in a quarter of an hour. The hold
# could cross in a second, but the default budget takes the idle link for a dead one, and sends files that nobody opened.
# Breaks READ4, B9, HOLD8. In the control a job has first read a large file, so that the link has been busy.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 1G
fill "$DATA/unopened" 100M
fill "$DATA/opened" 64M
small_up --source "btrfs:$DATA" --interval 20s
must view job 0 --pin job
if control; then must reads "$W/job/opened" "$DATA/opened"; fi
must rm "$DATA/unopened"
must snap >/dev/null
for n in $(seq 90); do
	fill "$DATA/new-$n" 700K && sync -f "$FS"
	sleep 1
	! is_released 1 || bug "the pin was evacuated with $(df -m --output=avail "$FS" | tail -n 1 | xargs) MiB free"
done
held "the hold stayed"
