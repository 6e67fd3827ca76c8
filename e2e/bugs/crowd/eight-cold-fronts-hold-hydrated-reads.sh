#!/bin/bash
# A job of twelve workers reads each hydrated image and then its cold label. The same user's next job starts half a minute later and reads only
# the images, and is held to the first one's pace, a round trip for each. In the control the first job has ended. Breaks READ6.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 2G
files "$DATA/images" 1200 20000
files "$DATA/labels" 1200 100
up --source "btrfs:$DATA" --workers 13
must on worker-0 warm images >/dev/null

cat >"$W/both.py" <<'END'
import sys
for i in range(int(sys.argv[2])):
    for kind in 'images', 'labels':
        open(f'{sys.argv[1]}/{kind}/f{i}', 'rb').read()
END
for worker in {0..11}; do must view "first-$worker" "$worker" --pin first; done
must view second 12 "$@"
for worker in {0..11}; do background python3 "$W/both.py" "$W/first-$worker" "$(control && echo 50 || echo 1200)"; done
sleep 30

began=$(now_ms)
must read_files "$W/second/images" 0 1199
took=$(($(now_ms) - began))
[ $took -lt 15000 ] || bug "1,200 hydrated files took $took ms, at the pace of another job's cold reads"
held "1,200 hydrated files took $took ms"
