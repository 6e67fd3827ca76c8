#!/bin/bash
# Kept files are never evicted, and a dead store costs no hydrated block (KEEP1, CHECK6, STORE6, STORE7). A rule nearly fills its room on three stores with two copies,
# and one is killed. The others each take a stand-in's copies, pass their limit for marks, and shed their oldest segments: the blocks whose own holders they are.
# Some go from both, though one copy of everything needs only half of that limit. The control kills no store.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../stores/common.bash"
btrfs_source 1G
fill "$DATA/env" 74 1M && fill "$DATA/data" 200 1M
sums "$DATA/env" >"$W/sums"
up --source "btrfs:$DATA" --catalogs 1 --stores 3 --store-capacity 128MiB --rtt 2ms 2>/dev/null # Rules have 76 MiB.
must within 60 eval 'on worker-0 keep --list --json | jq -e ".room_bytes > 75 * 1048576" >/dev/null'
must on worker-0 keep --wait env >/dev/null 2>&1
must settle
must view job 1

control || must lab kill store-0
sleep 12 # The others take its part after 10 s.
must within 60 eval '[ "$(rule_state)" = kept ]'
passes() { while [ ! -e "$W/end" ] && on worker-0 run --at "$W/at" -- sh -c "cat $W/at/data/*" >/dev/null 2>&1; do :; done; }
background passes
on_exit "touch $W/end"
within 50 eval '[ "$(cold_kb env)" -gt 0 ]'
must lab link cut
state=$(rule_state) cold=$(cold_kb env)
control || must lab start store-0
n=$(good_at_once "$W/job/env" "$W/sums" 20)
[ "$n" = 74 ] || bug "with one store of three down the rule was \"$state\" and $cold KiB of it cold; with that store back, $n of its 74 files read without the source"
held "the rule was \"$state\", $cold KiB of it was cold, and all its files read"
