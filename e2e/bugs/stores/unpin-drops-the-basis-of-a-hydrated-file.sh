#!/bin/bash
# Invariant 6. A live pin has read a large file, which an older pin's evacuation then turns into echoes. When the old pins end,
# the basis is reclaimed from nearly empty stores, and the file is no longer hydrated. In the control the old pins stay.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
budget() { must lab kill source; must sed -i "s/^hold_budget.*/hold_budget = '$1'/" "$LAB/source.toml"; must lab start source; }
moved() { [ "$(on catalog-0 pins --json | jq --arg n "$1" ".[] | select(.name == \$n) | .hold != .snapshot.number")" = true ]; }
btrfs_source
fill "$DATA/in" 1 4M
fill "$DATA/big" 1 40M
up --source "btrfs:$DATA" --catalogs 1 --stores 2 --hold-budget 20MB --rtt 10ms
must on worker-0 pin first >/dev/null
echo more >>"$DATA/in/f1" && fill "$DATA/big" 1 40M && sums "$DATA/in" >"$W/sums"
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
budget 20MB
must within 90 moved second
! moved young || broken "the young pin was evacuated too"
must settle
before=$(cold_kb --pin young /in)
control || { must on worker-0 unpin first && must on worker-0 unpin second; }
sleep 25
must lab link cut
must view two 1 --pin young
n=$(good "$W/two/in" "$W/sums" 20)
after=$(cold_kb --pin young /in)
lab link heal
[ "$n" = 1 ] || bug "with the link cut, the job's second worker can't read the file that its first had hydrated (cold KB: $before, then $after)"
held "the hydrated file reads with the link cut"
