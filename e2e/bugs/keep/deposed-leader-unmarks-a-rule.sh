#!/bin/bash
# Kept files are never evicted (KEEP1). The leading catalog node's disk hangs, and another takes over, which the first never learns. A new rule is then kept.
# Stores that ask the deposed leader hear that no rule has its files, and take their marks off. In the control the leader is killed.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/rules.bash"
btrfs_source 1G
fill "$DATA/old" 10 1M && fill "$DATA/env" 20 1M
up --source "btrfs:$DATA" --store-capacity 128MB --stores 1 --catalogs 3 --workers 1 --rtt 2ms 2>/dev/null
leader() { LIMIT=20 on worker-0 status --json 2>/dev/null | jq -er '[.nodes[] | select(.state == "leader") | .name] | select(length == 1)[0]'; }
sound() { on worker-0 status --json 2>/dev/null | jq -e '[.nodes[].state] - ["leader", "follower", "serving"] == []' >/dev/null; }
for i in 0 1 2; do own_disk "catalog-$i" 1G && must within 60 sound; done
must on worker-0 keep --wait old >/dev/null
first=$(leader) || broken "no leader"
if control; then
	must lab kill "$first"
else
	on_exit "fsfreeze -u $LAB/data/$first"
	must fsfreeze -f "$LAB/data/$first"
fi
must within 90 eval 'LIMIT=10 on worker-0 pin later >/dev/null 2>&1'
must within 90 eval 'LIMIT=30 on worker-0 keep --wait env >/dev/null 2>&1'
sleep 3
if control; then must lab start "$first"; else must fsfreeze -u "$LAB/data/$first"; fi
must within 90 sound
must on worker-0 evict env >/dev/null 2>&1 # It spares kept files, as full stores do.
cold=$(missing env) && [ -n "$cold" ] || broken "estimate"
[ "$cold" = 0 ] || bug "evict dropped $cold bytes of a rule that is $(state_of /env)"
held "the kept files stayed"
