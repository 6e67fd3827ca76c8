#!/bin/bash
# The disk under source.dir is full, and the source restarts. It exits at each start, so cold reads wait and no hold can go.
# Breaks failures.md ("cold reads and releases go on"), HOLD5 and HOLD12. In the control the disk has room.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 1G
fill "$DATA/f" && cp "$DATA/f" "$W/expected"
small_up --source "btrfs:$DATA"
own_disk source 100M
must view job 0 --pin job
fill "$DATA/f" && must snap >/dev/null

control || fill_disk "$LAB/data/source"
lab kill source
for _ in 1 2 3; do lab start source 2>/dev/null && break; done
alive source || bug "the source doesn't start: $(tail -n 1 "$LAB/logs/source.log" | sed "s|$W/||g")"
reads "$W/job/f" "$W/expected" || bug "the job's read gave: $WHY"
held "the source started, and the job reads"
