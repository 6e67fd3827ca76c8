#!/bin/bash
# Connections to one store are reset now and then. `warm` leaves that store out of its last check, calls hydrated files cold and fails,
# and `estimate` calls them missing. Breaks WARM1 and WARM11. In the control nothing is reset.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../clients/common.bash"
btrfs_source
files "$DATA/set" 40 4096
up --source "btrfs:$DATA" --catalogs 1 --stores 2 --copies 1 --workers 1 --rtt 2ms

for period in $(seq 40 55); do # Each hits other calls.
	control || reset_every "$period" store-0
	for _ in $(seq 8); do
		said=$(on worker-0 evict set 2>&1) # Or the other store, which stands in, would soon have everything.
		[[ $said = "40 files"*"evicted "* ]] || echo "evict said: $said" >>"$W/wrong"
		said=$(on worker-0 warm set 2>&1) || bug "warm said: ${said##*$'\n'}"
		said=$(on worker-0 estimate set 2>&1)
		[[ $said = *"nothing is missing" ]] || echo "estimate said: $said" >>"$W/wrong"
	done
	control || stop_resets
done
[ ! -e "$W/wrong" ] || bug "$(head -1 "$W/wrong")"
held "each warm succeeded, and no estimate or evict missed anything"
