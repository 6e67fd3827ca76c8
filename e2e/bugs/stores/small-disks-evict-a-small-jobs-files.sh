#!/bin/bash
# In a full store, the jobs that have fetched the most displace their own data first. Here a small job reads 4 MB, and then eight jobs at once read 32 MiB each.
# The store has three disks. The small job's files are neighbours, so one disk has them, and there the job passes for large. In the control the store has one disk.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source
mkdir "$DATA/small"
for i in $(seq 60); do head -c 64K /dev/urandom >"$DATA/small/f$i"; done
for i in $(seq 8); do fill "$DATA/large/$i" 64 512K; done
up --source "btrfs:$DATA" --catalogs 1 --stores 1 --workers 2 --store-capacity 96MiB --rtt 20ms 2>/dev/null
if ! control; then
	dir=$LAB/data/store-0
	must stop store-0
	mkdir "$dir"-{1,2}
	must sed -i "/^\[node.store\]/a dirs = ['$dir', '$dir-1', '$dir-2']" "$LAB/store-0.toml"
	must lab start store-0
	must settle
fi

must view small 0
must diff -r "$DATA/small" "$W/small/small"
jobs=
for i in $(seq 8); do
	background on worker-1 run --at "$W/at" -- diff -r "$DATA/large/$i" "$W/at/large/$i" 2>/dev/null
	jobs+=" $!"
done
for job in $jobs; do must wait "$job"; done
lost=$(cold_kb small) && cold=$(cold_kb large) || broken "estimate failed"
[ "$lost" = 0 ] || bug "the small job lost $lost KiB, while the store has $((256 - cold / 1024)) MiB of the large jobs' data"
held "the small job's files stayed, beside $((256 - cold / 1024)) MiB of the large data"
