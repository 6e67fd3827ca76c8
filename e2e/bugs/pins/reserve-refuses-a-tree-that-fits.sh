#!/bin/bash
# A tree needs four fifths of what a reserve may take. The transfer's own files count too, so no store keeps it, and the pin ends when
# source.dir and the catalog node are lost. Breaks PIN1. In the control the stores are three times as large.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source-holds/common.bash"
copies_source
must mount -t tmpfs none "$COPIES"
must python3 - "$COPIES/.new" <<'PYTHON'
import os, sys
os.mkdir(sys.argv[1])
for _ in range(200000):
    open(f"{sys.argv[1]}/{os.urandom(8).hex()}.jpg", "w").close()
PYTHON
fill "$W/expected" && must cp "$W/expected" "$COPIES/.new/f"
sleep 0.05
must mv "$COPIES/.new" "$COPIES/1001"
read_only_copies
control && capacity=180MB || capacity=56MB
small_up --source "directory:$W/read-only/*" --store-capacity $capacity --pin-lifetime 30s
must view job 0 --pin job
size=$(du -sb "$LAB/data/catalog-0/catalog" | cut -f1)
[ "$size" -lt 12500000 ] || broken "the tree takes $size bytes"
fill "$DATA/f" && sleep 10
said=$(problems worker-0)

must lab wipe source
must lab wipe catalog-0
publish 1002
must lab start source
must lab start catalog-0
must on source snapshot >/dev/null
LIMIT=90 on worker-0 run --at "$W/at" -- true || broken "no job starts"
reads "$W/job/f" "$W/expected" 60 || bug "the tree takes $size bytes, and the pin's read gave: $WHY; status had said: $said"
held "the pin reads"
