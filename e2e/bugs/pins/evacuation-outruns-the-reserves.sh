#!/bin/bash
# The disk of the source's second place is full, and it releases an evacuated pin's snapshot before a copy has the tree. source.dir and
# the catalog node are lost just then. Breaks PIN1. In the control they are lost 20 s later.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../recovery/common.bash"
. "$(dirname "$0")/common.bash"
rescue_site --store-capacity 4GB
own_place
must python3 - "$DATA" <<'PYTHON' # A tree that takes a few seconds to copy.
import os, sys
for i in range(60000):
    open(f"{sys.argv[1]}/{i}", "w").close()
    os.setxattr(f"{sys.argv[1]}/{i}", "user.meta", os.urandom(3000))
PYTHON
fill file && cp "$DATA/file" "$W/expected" && publish 2
fill_the_place 340
must view job 0 --pin job
must within 30 is source 'length == 1' holds
holds=("$FS"/.farsnap-data/farsnap-v1-*) catalog=$(pid catalog-0)
fill file && echo 3 >"$DATA/version" && must on source snapshot >/dev/null
must timeout 90 bash -c 'while [ -e "$0" ]; do sleep 0.005; done' "${holds[0]}"
! control || sleep 20
kill -9 "$catalog"
lose source catalog-0
said=$(timeout -s KILL 45 cmp "$W/job/file" "$W/expected" 2>&1) || bug "no store was lost, but the pin's read gave: ${said:-no answer in 45 s}"
held "the evacuated pin reads"
