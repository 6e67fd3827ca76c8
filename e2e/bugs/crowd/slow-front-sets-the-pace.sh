#!/bin/bash
# A job of two workers reads a cold data set in order, and computes for half a second after each file. Another user's job, with look-ahead,
# then reads the same files as fast as it can, and is held to the first one's pace for good. Breaks BURST3.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 2G
files "$DATA/set" 600 20000
up --source "btrfs:$DATA" --workers 3

for worker in 0 1; do
	must view slow-$worker $worker --pin slow
	read_files "$W/slow-$worker/set" 0 99
done
# In the control the first job has ended.
for worker in 0 1; do
	control || background python3 -c "
import time
for i in range(100, 600):
    open(f'$W/slow-$worker/set/f{i}', 'rb').read()
    time.sleep(0.5)"
done
sleep 3

must install -m 755 "$FARSNAP" "$W/program"
began=$(now_ms)
count=$(FARSNAP_CONFIG=$LAB/worker-2.toml timeout -k 5 60 setpriv --reuid 61001 --regid 61001 --clear-groups \
	"$W/program" run --look-ahead --at "$W/at" -- bash -c "
	for ((i = 0; i < 600 && SECONDS < 40; i++)); do cat $W/at/set/f\$i >/dev/null || exit; done; echo \$i") || broken "the second job failed"
took=$(($(now_ms) - began))
[ "$count" -eq 600 ] || bug "the second job had read $count of 600 files after $took ms, at the pace of the first"
held "the second job read 600 files in $took ms"
