#!/bin/bash
# A job of twelve workers reads each hydrated image and then its cold label, with a pool of two threads. A second job on its pin reads only
# the images, and is held to the first one's pace. In the control the first job has ended. Breaks READ6.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 2G
files "$DATA/images" 2400 20000
files "$DATA/labels" 2400 100
up --source "btrfs:$DATA" --workers 13
must on worker-0 warm images >/dev/null

cat >"$W/both.py" <<'END'
import sys
from concurrent.futures import ThreadPoolExecutor
def load(i):
    for kind in 'images', 'labels':
        open(f'{sys.argv[1]}/{kind}/f{i}', 'rb').read()
list(ThreadPoolExecutor(2).map(load, range(int(sys.argv[2]))))
END
for worker in {0..11}; do must view "first-$worker" "$worker" --pin first; done
must view second 12 --pin first
for worker in {0..11}; do background python3 "$W/both.py" "$W/first-$worker" "$(control && echo 50 || echo 2400)"; done
sleep 25

began=$(now_ms)
must read_files "$W/second/images" 0 2399
took=$(($(now_ms) - began))
[ $took -lt 15000 ] || bug "2,400 hydrated files took $took ms, at the pace of another job's cold reads"
held "2,400 hydrated files took $took ms"
