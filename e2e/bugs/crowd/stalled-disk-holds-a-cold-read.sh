#!/bin/bash
# The disk of one store of three stalls on writes. The first cold read that it owns waits 20 s, though the block has crossed
# the link and a reader should move on after about 6 s without progress. Breaks STORE8.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 1G
files "$DATA/set" 40 10000
up --source "btrfs:$DATA" --workers 1 --rtt 20ms --store-capacity 200MB
own_disk store-0 500M
must view job 0
sleep 3
on_exit "fsfreeze -u $LAB/data/store-0"
control || must fsfreeze -f "$LAB/data/store-0"

longest=0
for i in $(seq 0 39); do
	began=$(now_ms)
	timeout -s KILL 60 cmp "$W/job/set/f$i" "$DATA/set/f$i" || bug "a cold read failed, or took a minute"
	took=$(($(now_ms) - began))
	longest=$((took > longest ? took : longest))
done
[ $longest -lt 9000 ] || bug "a cold read of 10 KB took $longest ms, with an idle link and two sound stores"
held "the longest cold read took $longest ms"
