#!/bin/bash
# Kept files are never evicted, and no rule takes an older one's room (KEEP1, KEEP4, CHECK6). One store of five is retired, and another is a little smaller
# than the rest. The newer of two rules is unfit, but keeps its files in the margin for uneven stores. So a store sheds files of both, though the older
# needs under half of the room. In the control the newer rule is removed first.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/rules.bash"
btrfs_source 1G
fill "$DATA/older" 220 256K && fill "$DATA/newer" 250 256K && fill "$DATA/data" 150 2M
up --source "btrfs:$DATA" --store-capacity 64MiB --stores 5 --copies 1 --catalogs 1 --workers 1 --rtt 2ms 2>/dev/null
must lab kill store-0 && must sed -i "s/^capacity.*/capacity = '64MB'/" "$LAB/store-0.toml" && must lab start store-0
must within 60 eval 'on worker-0 keep --list --json | jq -e ".room_bytes > 120 * 1048576" >/dev/null'
for rule in older newer; do must on worker-0 keep --wait $rule >/dev/null; done
! control || must on worker-0 keep --remove newer >/dev/null
must on catalog-0 retire store-4 >/dev/null
control || must within 90 eval '[ "$(state_of /newer)" = unfit ]'
for _ in 1 2 3; do
	must on worker-0 run --at "$W/at" -- sh -c "cat $W/at/data/* >/dev/null" 2>/dev/null
	lost=$(missing older) state=$(state_of /older)
	[ "$lost" = 0 ] && [ "$state" != failing ] || bug "the older rule is $state, and has lost $lost bytes"
done
held "the older rule is kept"
