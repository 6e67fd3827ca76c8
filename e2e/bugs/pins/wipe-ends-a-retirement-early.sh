#!/bin/bash
# All catalog nodes are wiped while `retire` waits for a store to hand over. It then says that the store is retired and can be
# stopped, though nothing was handed over, and the store never does so. Breaks STORE17, B7.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../recovery/common.bash"
. "$(dirname "$0")/../stores/common.bash"
btrfs_source
fill "$DATA/in" 20 100K
sums "$DATA/in" >"$W/sums"
up --source "btrfs:$DATA" --stores 2 --copies 1
must view first 0
[ "$(good "$W/first/in" "$W/sums")" = 20 ] || broken "the first read"
must on worker-0 unmount "$W/first"
must view second 1
must settle

each kill store-1 # A hand-over of terabytes takes as long without this.
background on catalog-0 retire store-0 >"$W/retire" 2>&1
must within 20 grep -q 'handing' "$W/retire"
if control; then each kill $CATALOGS; else each wipe $CATALOGS; fi
each start $CATALOGS
sleep 5
each start store-1
within 60 grep -q 'is retired' "$W/retire" || held "retire didn't say that the store can go: $(cat "$W/retire")"
sleep 15
each kill store-0
must timeout -s KILL 30 ls -l "$W/second/in" >/dev/null
must lab link cut
n=$(good_at_once "$W/second/in" "$W/sums" 15)
lab link heal
[ "$n" = 20 ] || bug "retire said that the store could be stopped; with the link cut, $n of 20 hydrated files read"
held "all hydrated files read"
