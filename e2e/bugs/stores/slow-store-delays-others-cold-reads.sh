#!/bin/bash
# One store of two is slow, and stays so. A job opens a cold file every two seconds. Each read that the sound store serves waits 0.5 s for
# the slow one's copy, though docs/internals/storage.md says that readers wait "not at all while it stays so". Breaks CAT17. In the control no store is slow.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source
fill "$DATA/d" 24 3000
up --source "btrfs:$DATA" --catalogs 1 --stores 2 --workers 1 --rtt 5ms
front=$(sed -n "/^\[node\]/,/^dir/s/^listen = '\(.*\)'/\1/p" "$LAB/store-1.toml")
back=${front%:*}:$((${front#*:} + 200))
lab kill store-1
must sed -i "s/^listen = '$front'/listen = '$back'\nadvertise = '$front'/" "$LAB/store-1.toml"
echo 0 0 >"$W/shape"
background python3 "$(dirname "$0")/../catalog/proxy.py" "$front" "$back" "$W/shape"
disown
must lab start store-1
must settle
must view job 0 --pin job
control || { echo 0.5 0 >"$W/next" && mv "$W/next" "$W/shape"; }

# The first reads show the sound store that the other is slow. Only the quickest of the rest counts, so load doesn't matter.
for i in $(seq 24); do
	began=${EPOCHREALTIME/./}
	must timeout 30 cmp "$W/job/d/f$i" "$DATA/d/f$i"
	[ "$i" -le 6 ] || echo $(((${EPOCHREALTIME/./} - began) / 1000)) >>"$W/took"
	sleep 2
done
quickest=$(sort -n "$W/took" | head -1)
[ "$quickest" -lt 450 ] || bug "the quickest of 18 cold reads took $quickest ms, though the sound store owns about half of them"
held "the quickest of 18 cold reads took $quickest ms"
