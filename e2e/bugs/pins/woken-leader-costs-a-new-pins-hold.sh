#!/bin/bash
# The leading catalog node hangs until another leads, and wakes. For some seconds after its late call, the source records no
# site's head or pins, but goes on offering snapshots. One that is taken, pinned and passed in that time loses its hold, and
# the job's cold files give EIO. Breaks PIN1, HOLD1.
#   CONTROL=1   the old leader doesn't wake
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../recovery/common.bash"
btrfs_source
echo 0 >"$DATA/version"
up --source "btrfs:$DATA" --workers 1
leader() { LIMIT=10 on worker-0 status --json 2>/dev/null | jq -r '.nodes[] | select(.state == "leader") | .name'; }
replaced() { local now; now=$(leader) && [ -n "$now" ] && [ "$now" != "$old" ]; }
newest() { [ "$(shown 0)" = "$1" ]; }
# take TEXT: is `publish`, but doesn't wait for the source's record of the head.
take() {
	local number
	echo "$1" >"$DATA/version"
	number=$(on source snapshot --json | jq -er .number) || broken "no snapshot"
	must within 60 newest "$number"
}

for round in 1 2 3; do
	must within 60 sound
	old=$(leader)
	must lab pause "$old"
	must within 60 replaced
	control || must lab resume "$old"
	sleep 0.5
	take "pinned $round"
	must on worker-0 pin "job$round" >/dev/null
	take "later $round"
	sleep 8
	read=$(LIMIT=30 job 0 --pin "job$round" -- cat "$W/at/version" 2>&1)
	[ "$read" = "pinned $round" ] || bug "in round $round, a live pin's file gave: $read"
	! control || break
done
held "each pin read its file"
