#!/bin/bash
# A `directory` source has no place for a copy of its catalog, and its files have 3 KB of xattrs each. The stores that keep the trees
# take over the promised quarter of their capacity, and then all of it, so no cold read ends. Breaks B9, STORE11. In the control the source has a place.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source-holds/common.bash"
copies_source
must python3 - "$DATA" <<'PYTHON'
import os, sys
for i in range(25000):
    path = f"{sys.argv[1]}/{i}"
    open(path, "w").close()
    os.setxattr(path, "user.meta", os.urandom(3000))
PYTHON
fill "$DATA/f" 5M
must cp -a "$DATA" "$COPIES/.new"
sleep 0.05
must mv "$COPIES/.new" "$COPIES/1001"
shown=$COPIES
control || { read_only_copies && shown=$W/read-only; }
small_up --source "directory:$shown/*" --store-capacity 64MB
must view job 0 --pin job
sleep 15 # A store measures its files every few seconds.
taken=$(du -sm "$LAB"/data/store-*/reserve 2>/dev/null | cut -f1 | sort -n | tail -n 1)
reads "$W/job/f" "$DATA/f" 30 || bug "the trees take ${taken:-0} of a store's 61 MiB, and a cold read gave: $WHY"
[ "${taken:-0}" -le 16 ] || bug "the trees take $taken of a store's 61 MiB"
held "the file reads"
