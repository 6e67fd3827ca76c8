#!/bin/bash
# A store's machine hangs, and is replaced by one of the same name. The old one then wakes, and is left out. The operator retires
# the store. Both take that for themselves, and the old one, which has little, tells the site that all is handed over. `retire`
# returns, and the blocks that only the real store had are lost when it is switched off. Breaks STORE17.
# In the control the old machine never wakes.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source
fill "$DATA/in" 90 10M
up --source "btrfs:$DATA" --catalogs 1 --stores 3 --workers 1 --copies 1 --rtt 2ms
shelve store-2
must settle
must lab pause store-1
sed -e '/^\[status\]/,$d' -e "s|data/store-1|data/new|" "$LAB/store-1.toml" >"$LAB/new.toml"
take_address new store-2
start_by_hand new
new=$!
must settle
must on worker-0 pin job >/dev/null
must on worker-0 warm --pin job in >/dev/null 2>&1
missing() { on worker-0 estimate --pin job --json in 2>/dev/null | jq '.missing_bytes / 1e6 | ceil'; }
[ "$(missing)" = 0 ] || broken "the files aren't all hydrated"
if ! control; then
	must lab resume store-1
	within 30 eval 'problems | grep -q "is left out"' || broken "status doesn't name the old machine"
fi

said=$(LIMIT=60 on catalog-0 retire store-1 2>&1) || held "retire didn't return: $said"
kill $new
lab kill store-1
sleep 3
lost=$(missing)
[ "$lost" = 0 ] || bug "retire said '${said##*$'\n'}', but $lost of 944 hydrated MB were on no other store"
held "all was handed over"
