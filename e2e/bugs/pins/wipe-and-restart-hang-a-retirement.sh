#!/bin/bash
# While `retire` waits for a store to hand over, all catalog nodes are wiped and the store restarts. Nobody remembers the retirement,
# and `retire` waits for ever. Breaks STORE17, CAT13. The control wipes nothing.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../recovery/common.bash"
. "$(dirname "$0")/../stores/common.bash"
btrfs_source
fill "$DATA/in" 20 100K
sums "$DATA/in" >"$W/sums"
up --source "btrfs:$DATA" --stores 2 --copies 1
must view first 0
[ "$(good "$W/first/in" "$W/sums")" = 20 ] || broken "the first read"
must settle

each kill store-1 # A hand-over of terabytes takes as long without this.
LIMIT=200 background on catalog-0 retire store-0 >"$W/retire" 2>&1
must within 20 grep -q 'handing' "$W/retire"
each kill store-0
if control; then each kill $CATALOGS; else each wipe $CATALOGS; fi
each start $CATALOGS store-0 store-1
within 90 grep -q 'is retired' "$W/retire" || bug "retire hasn't ended in 90 s, and has said: $(paste -sd' ' "$W/retire")"
held "the store is retired"
