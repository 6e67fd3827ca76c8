#!/bin/bash
# With the agent down, 64 tasks look up one name, and the last few are killed. They wait behind the others, of which the keeper sends back only
# one a second. Breaks the promise of docs/internals/promises.md that they die within a few seconds. In the control there are two tasks before them.
. "$(dirname "$0")/../lib.sh"
btrfs_source
mkdir "$DATA/set"
echo one >"$DATA/set/file"
up --source "btrfs:$DATA" --workers 1 --catalogs 1 --stores 1
must view at 0
must test -d "$W/at/set"
must lab kill worker-0
on_exit 'lab start worker-0'

for _ in $(seq "$(control && echo 2 || echo 60)"); do background cat "$W/at/set/file" >/dev/null; done
sleep 2
killed=()
for _ in {1..4}; do
	background cat "$W/at/set/file"
	killed+=($!)
done
sleep 2
kill -9 "${killed[@]}"
began=$SECONDS
dead() { ! ps -o stat= -p "${killed[*]}" | grep -qv Z; }
within 80 dead
[ $((SECONDS - began)) -lt 20 ] || bug "killed tasks lived on for $((SECONDS - began)) s"
held "the killed tasks died within $((SECONDS - began)) s"
