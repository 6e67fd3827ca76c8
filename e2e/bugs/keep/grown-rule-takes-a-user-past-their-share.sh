#!/bin/bash
# A user may take three quarters of the room for rules. One has two rules, and the older grows. Both stay kept with 95% of the room,
# and another user's rule of 12% is refused. Breaks KEEP4. In the control the rule that grows is the newer one.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/rules.bash"
btrfs_source 1G
up --source "btrfs:$DATA" --store-capacity 256MB --catalogs 1 --workers 1 --rtt 2ms 2>/dev/null
rules() { on worker-0 keep --list --json; }
part=$(($(rules | jq .room_bytes) / 100))
fill "$DATA/results" 1 $part && fill "$DATA/env" 45 $part && fill "$DATA/other" 12 $part && must snap >/dev/null
for dir in $(control && echo env results || echo results env); do must as 1001 worker-0 keep --wait "$dir" >/dev/null; done
fill "$DATA/results" 50 $part && must snap >/dev/null
on worker-0 keep --list --wait >/dev/null 2>&1

taken=$(rules | jq '100 * .taken_bytes / .room_bytes | floor')
said=$(as 1002 worker-0 keep other 2>&1) || bug "one user's rules take $taken% of the room, and another hears: $said"
held "one user's rules take $taken% of the room, and another's rule fits"
