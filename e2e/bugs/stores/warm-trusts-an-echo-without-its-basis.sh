#!/bin/bash
# Two jobs have read a large file, which an older pin's evacuation turns into echoes. The old pins end, and one job's pass fills the stores. The basis is evicted,
# while `estimate` and `warm` still call the file hydrated. In the control the old pins stay.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
budget() { must lab kill source; must sed -i "s/^hold_budget.*/hold_budget = '$1'/" "$LAB/source.toml"; must lab start source; }
moved() { [ "$(on catalog-0 pins --json | jq --arg n "$1" ".[] | select(.name == \$n) | .hold != .snapshot.number")" = true ]; }
btrfs_source
fill "$DATA/in" 1 4M
fill "$DATA/big" 1 8M
up --source "btrfs:$DATA" --catalogs 1 --stores 2 --hold-budget 6MB --rtt 10ms --store-capacity 80MB 2>/dev/null
must on worker-0 pin first >/dev/null
echo more >>"$DATA/in/f1" && fill "$DATA/big" 1 8M && sums "$DATA/in" >"$W/sums"
must snap >/dev/null
must within 90 moved first
budget 1TB
must on worker-0 pin second >/dev/null
rm -r "${DATA:?}/big"
must snap >/dev/null
must view one 0 --pin young
[ "$(good "$W/one/in" "$W/sums")" = 1 ] || broken "the first read"
rm "$DATA/in/f1"
must snap >/dev/null
budget 6MB
must within 90 moved second
! moved young || broken "the young pin was evacuated too"
must settle
must on worker-0 pin sibling --like young >/dev/null
must view other 1 --pin sibling && must cat "$W/other/in/f1" >/dev/null && must umount "$W/other"
must lab kill worker-1 && must lab start worker-1
control || { must on worker-0 unpin first && must on worker-0 unpin second; }
sleep 12
fill "$DATA/flood" 60 4M && must snap >/dev/null
for j in $(seq 60); do must on worker-0 run --at "$W/at" -- cat "$W/at/flood/f$j" >/dev/null; done
sleep 5
cold=$(cold_kb --pin young /in)
warmed=$(on worker-0 warm --pin young /in 2>&1) || broken "$warmed"
must lab link cut
must view two 1 --pin young
n=$(good "$W/two/in" "$W/sums" 15)
lab link heal
[ "$n" = 1 ] || bug "estimate said $cold KB cold and warm said '$warmed', but with the link cut the file doesn't read"
held "the warmed file reads with the link cut ($cold KB were cold)"
