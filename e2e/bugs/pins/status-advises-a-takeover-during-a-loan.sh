#!/bin/bash
# source.dir is lost, and the catalog node loses its catalog but not its pins. While the reserves give the trees back, `status` says to
# run `takeover`. The operator does. Breaks OPS1 and PIN1. In the control the operator doesn't look.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source-holds/common.bash"
copies_source
disk "$COPIES" 2G btrfs
must python3 - "$COPIES/.new" <<'PYTHON' # A tree that takes a few seconds to copy.
import os, sys
os.mkdir(sys.argv[1])
for i in range(60000):
    os.symlink(os.urandom(1500).hex(), f"{sys.argv[1]}/{i}")
PYTHON
fill "$W/expected" && must cp "$W/expected" "$COPIES/.new/f"
sleep 0.05
finish "$COPIES/.new" "$COPIES/1001"
read_only_copies
small_up --source "directory:$W/read-only/*" --store-capacity 4GB
must view job 0 --pin job
sleep 5

must lab wipe source
must lab kill catalog-0
must rm -r "$LAB/data/catalog-0/catalog"
must lab start source
background lab start catalog-0
advised() { LIMIT=5 on source status --json | grep -q 'farsnap takeover'; }
if ! control && within 20 advised; then must on source takeover destination; fi
wait
reads "$W/job/f" "$W/expected" 60 || bug "the operator did as status said, and the pin's read gave: $WHY"
held "the pin reads"
