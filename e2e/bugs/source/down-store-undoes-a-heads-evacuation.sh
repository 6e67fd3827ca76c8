#!/bin/bash
# Evacuated blocks are never evicted, and a killed node costs only time (STORE22, DIR5, PIN1). A pin on an expiring head has been evacuated in full. The largest
# store of three is then down as `kept_for` ends. The move's repeat finds no room for stand-ins, and `AbandonMove` frees all that it had kept, on every
# store. In the control no store is down.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/restores.bash"
copies_source
mkdir "$DATA/mine"
copy 1
up --source "directory:$COPIES/*" --catalogs 1 --stores 3 --workers 1 --rtt 2ms --store-capacity 200MB
reconfigure source -e "s/^kept_for.*/kept_for = '20s'/" -e "s/^interval.*/interval = '2s'/"
reconfigure store-2 "s/^ *capacity.*/capacity = '400MB'/"
fill "$DATA/mine/file" 78M && cp "$DATA/mine/file" "$W/expected"
copy 2 && must snap >/dev/null
must view job 0 --pin job --subtree mine
kept() { on catalog-0 status --json | jq '(.stores.kept_bytes // 0) / 1048576 | floor'; }
has_all() { [ "$(kept)" -ge 156 ]; }
has_none() { [ "$(kept)" -lt 60 ]; }
within 90 has_all || broken "the pin wasn't evacuated: $(kept) MiB; $(problems worker-0)"
sleep 2
control || must lab kill store-2
must lab kill catalog-0 && must lab start catalog-0 # A new leader repeats the move at once, and not after 20 times as long as it took.
must within 120 eval 'control || grep -q "WARN.*evacuate snapshot" "$LAB/logs/catalog-0.log"'
! within 50 has_none || bug "the stores had kept 156 MiB for the pin, and have $(kept) with one down"
held "the stores that are up keep $(kept) MiB"
