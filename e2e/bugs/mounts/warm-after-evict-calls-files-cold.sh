#!/bin/bash
# Files are evicted and warmed again, with no fault and room to spare. Now and then `warm` calls some of them cold and fails, or
# `estimate` calls them missing, though they are there a moment later. Breaks WARM1 and WARM11. In the control nothing is evicted.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../clients/common.bash"
btrfs_source
files "$DATA/set" 3000 2000
up --source "btrfs:$DATA" --catalogs 1 --stores 3 --copies 1 --workers 1 --rtt 2ms

for round in $(seq 100); do
	control || must on worker-0 evict set >/dev/null
	said=$(on worker-0 warm set 2>&1) && said=$(on worker-0 estimate set 2>&1) && [[ $said = *"nothing is missing" ]] ||
		bug "round $round: $(on worker-0 estimate --json set | jq .missing_bytes) bytes are missing, just after: ${said##*$'\n'}"
	[ $SECONDS -lt 100 ] || break
done
held "each of $round warms succeeded, and no estimate missed anything"
