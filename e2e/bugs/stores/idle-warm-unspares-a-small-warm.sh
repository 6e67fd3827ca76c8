#!/bin/bash
# One job's large pass displaces its own data first, and a small warm is spared for a day (docs/internals/storage.md). A large warm is repeated though all of it is hydrated, so
# it needs no room and fetches nothing. It still has the stores stop sparing all ended jobs, and a later pass evicts the small warm's files. The control doesn't repeat it.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 1G
fill "$DATA/small" 10 1M && fill "$DATA/env" 110 1M && fill "$DATA/data" 400 1M
up --source "btrfs:$DATA" --catalogs 1 --stores 3 --store-capacity 128MiB --rtt 2ms 2>/dev/null
must on worker-0 warm env >/dev/null
must on worker-0 warm small >/dev/null
must settle
[ "$(cold_kb env)" = 0 ] || broken "the large warm isn't hydrated"
control || must on worker-0 warm env >/dev/null
must on worker-0 run --at "$W/at" -- sh -c "cat $W/at/data/* >/dev/null" 2>/dev/null
cold=$(cold_kb small) || broken "estimate"
[ "$cold" = 0 ] || bug "after a warm that fetched nothing, another job's pass evicted $cold KiB of a small warm's 10240"
held "the small warm's files are still hydrated"
