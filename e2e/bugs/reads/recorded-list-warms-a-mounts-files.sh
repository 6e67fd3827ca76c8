#!/bin/bash
# A list from --record is from the top of the tree, for use outside a view, and `warm` exits with 0 only if the stores have all of it (WARM9, WARM1, WARM5).
# A user has the tree's data mounted at ~/data, on an earlier snapshot. In ~, `warm --from` takes each line data/... for a path in that mount. It warms the
# old version, and exits with 0. The next run is cold. In the control the mount has another name.
. "$(dirname "$0")/../lib.sh"
btrfs_source 300M
mkdir "$DATA/data"
head -c 1M /dev/urandom >"$DATA/data/shard"
up --source "btrfs:$DATA" --catalogs 1 --stores 1 --workers 1 --rtt 5ms
must view "home/$(control && echo browse || echo data)" 0 --subtree data
must on worker-0 run --at "$W/at" --record "$W/home/inputs.txt" -- cat "$W/at/data/shard" >/dev/null
head -c 2M /dev/urandom >"$DATA/data/shard"
must snap >/dev/null
said=$(cd "$W/home" && on worker-0 warm --from inputs.txt 2>&1) || held "it is refused: $said"
missing=$(on worker-0 estimate --json /data/shard | jq .missing_bytes)
[ "$missing" = 0 ] || bug "warm exited with 0 and said '$said', but $missing bytes of the listed file are cold"
held "$said"
