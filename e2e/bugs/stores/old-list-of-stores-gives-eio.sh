#!/bin/bash
# A store and a catalog node are down while two stores are added and a pin is evacuated. They come back while the other
# catalog nodes are down. Reads of evacuated files, which the new stores have, then give EIO. Breaks READ2, PIN1.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source
fill "$DATA/in" 200 32K
sums "$DATA/in" >"$W/sums"
up --source "btrfs:$DATA" --hold-budget 1MB --stores 4
shelve store-2
shelve store-3
must view job 0 --pin job
must ls -l "$W/job/in" >/dev/null

must lab kill store-0
control || must lab kill catalog-0
must lab start store-2
must lab start store-3
fill "$DATA/in" 200 32K
must snap >/dev/null
within 90 released 1 || broken "no evacuation"

for i in 0 1 2; do lab kill catalog-$i 2>/dev/null; done
start_by_hand catalog-0
start_by_hand store-0
sleep 10
good_at_once "$W/job/in" "$W/sums" 90 >"$W/count" &
reader=$!
sleep 15
start_by_hand catalog-1
start_by_hand catalog-2
wait $reader
n=$(cat "$W/count") error=$(head -n 1 "$W/errors")

sleep 10
later=$(good "$W/job/in" "$W/sums")
[ "$n" = 200 ] || bug "$n of 200 evacuated files read while two catalog nodes were down ($error); $later once they were back"
held "all 200 files were right"
