#!/bin/bash
# Cold reads go on within 2 s when any source machine dies, and with the taker down jobs start and read (TEAM1, TEAM4).
# The taker is killed just after `snapshot --wait`, on a tree of 150,000 files. A new job reads the one file that has changed.
# In the control the taker is killed once `machines` shows the snapshot on every reader.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source/common.bash"
snapshots_source 1G
python3 -c '
import os, sys
for d in range(150):
    os.mkdir(f"{sys.argv[1]}/d{d}")
    for f in range(1000):
        open(f"{sys.argv[1]}/d{d}/f{f}", "w").close()' "$DATA"
take 1
small_up --source "directory:$SNAPS/*" --readers 2
must within 60 all_have 1
fill "$DATA/file" && take 2
must snap >/dev/null
! control || must within 60 all_have 2
kill -9 "$(pid source)"
must view job 0
reads "$W/job/file" "$DATA/file" 40 || bug "both readers are up and see the snapshot, but the job got: $WHY"
held "the readers served the head"
