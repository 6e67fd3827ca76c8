#!/bin/bash
# Kept files can't be evicted until their rule goes, through any fault (CHECK6, KEEP1). The catalog node is restored from a backup
# that is older than a rule. Pins survive that, but the rule is gone and its files are evicted. The control only restarts the node.
#   BY=wipe   the node loses its disk
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/restores.bash"
btrfs_source 500M
mkdir "$DATA/env" "$DATA/bulk"
for i in $(seq 10); do fill "$DATA/env/f$i" 1M; done
for i in $(seq 50); do fill "$DATA/bulk/f$i" 4M; done
must "$FARSNAP" lab up "$LAB" --interval 24h --store-capacity 64MiB --source "btrfs:$DATA" --catalogs 1 --stores 2 --rtt 2ms >/dev/null
back_up catalog-0
must on worker-0 keep env /env >/dev/null
must on worker-0 keep --list --wait >/dev/null
must on worker-0 pin job >/dev/null

if control; then each kill catalog-0; elif [ "${BY:-}" = wipe ]; then each wipe catalog-0; else restore catalog-0; fi
each start catalog-0
[ -n "$(LIMIT=60 shown 0 --pin job)" ] || broken "the pin didn't survive: $(last_said)"
sleep 15
rules=$(on worker-0 keep --list --json | jq '.rules | length') told=$(problems catalog-0)
for pin in a b; do must job 0 --pin $pin -- sh -c "cat $W/at/bulk/* >/dev/null" 2>/dev/null; done
each kill store-0 store-1 && each start store-0 store-1 # This empties their memory.
must lab link cut >/dev/null
LIMIT=30 job 1 -- diff -r "$W/at/env" "$DATA/env" >/dev/null 2>&1 ||
	bug "nobody removed the rule, but $rules rules are left, and its files don't read without the source. status had: $told"
held "the kept files read without the source"
