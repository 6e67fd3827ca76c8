#!/bin/bash
# A job of two workers reads a cold data set, one file at a time. Another starts ten seconds later and reads it with six threads, as a loader does,
# and is held to the first one's pace. In the control the first job has ended. Breaks BURST3.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 2G
files "$DATA/set" 800 20000
up --source "btrfs:$DATA" --workers 3
for worker in 0 1; do must view first-$worker $worker --pin first; done
must view second 2
for worker in 0 1; do
	background python3 -c "
for i in range($(control && echo 50 || echo 800)):
    open(f'$W/first-$worker/set/f{i}', 'rb').read()"
done
sleep 10

began=$(now_ms)
must python3 -c "
from concurrent.futures import ThreadPoolExecutor
list(ThreadPoolExecutor(6).map(lambda i: open(f'$W/second/set/f{i}', 'rb').read(), range(800)))"
took=$(($(now_ms) - began))
[ $took -lt 30000 ] || bug "six threads took $took ms for 800 files, at the pace of another job's one"
held "six threads took $took ms for 800 files"
