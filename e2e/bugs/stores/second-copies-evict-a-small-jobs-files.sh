#!/bin/bash
# One job's large pass displaces its own data first. Here a small job reads 4 MB, and a large one then reads 384 MiB while one of
# two stores can't reach the source. That store gets all of the pass as second copies, which count for no job, so it evicts
# the small job's files. The other store doesn't spare its second copies of those. The control has no cut.
. "$(dirname "$0")/../helpers/firewall.bash"
. "$(dirname "$0")/../lib.sh"
btrfs_source
mkdir "$DATA/small" "$DATA/large"
apart "$DATA/small" 80
for i in $(seq 80); do head -c 50000 /dev/urandom >"$DATA/small/f$i"; done
head -c 384M /dev/urandom | split -b 2M - "$DATA/large/f"
up --source "btrfs:$DATA" --catalogs 1 --stores 2 --workers 2 --store-capacity 128MiB --rtt 20ms 2>/dev/null
in_group store-0 7001
must within 60 all_serve

# The small job's view stays to the end.
must view small 0
must diff -r "$DATA/small" "$W/small/small"
control || spoil "meta skgid 7001 tcp dport $(port_in store-0 source)" drop
must on worker-1 run --at "$W/at" -- diff -r "$DATA/large" "$W/at/large" 2>/dev/null
mend

missing() { on worker-0 estimate --json "$1" 2>/dev/null | python3 -c 'import json, sys; print(json.load(sys.stdin)["missing_bytes"])'; }
lost=$(missing small) || broken "estimate failed"
left=$((384 - ($(missing large) >> 20)))
[ "$lost" = 0 ] || bug "the small job lost $lost of its 4000000 bytes, while the stores have $left MiB of the large job's data"
held "the small job's files stayed, beside $left MiB of the large data"
