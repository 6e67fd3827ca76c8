#!/bin/bash
# Everything is hydrated. A job of two workers reads some small files, and then works slowly through a large one, with a small one
# for each part. Another job reads the same start and then all of the large file, and is held to the first one's pace.
# In the control the first job has ended. Breaks BURST3.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 2G
files "$DATA/code" 40 2000
files "$DATA/notes" 200 100
head -c 100M /dev/urandom >"$DATA/video"
up --source "btrfs:$DATA" --workers 3
must on worker-0 warm / >/dev/null
for worker in 0 1; do
	must view first-$worker $worker --pin first
	must read_files "$W/first-$worker/code" 0 39
	background python3 -c "
import time
video = open('$W/first-$worker/video', 'rb')
for i in range($(control && echo 3 || echo 100)):
    open(f'$W/first-$worker/notes/f{i}', 'rb').read()
    for _ in range(8):
        video.read(128 << 10)
        time.sleep(0.1)"
done
must view second 2
sleep 5

must read_files "$W/second/code" 0 39
began=$(now_ms)
must cmp "$W/second/video" "$DATA/video"
took=$(($(now_ms) - began))
[ $took -lt 15000 ] || bug "a hydrated file of 100 MiB took $took ms, at the pace of another job"
held "a hydrated file of 100 MiB took $took ms"
