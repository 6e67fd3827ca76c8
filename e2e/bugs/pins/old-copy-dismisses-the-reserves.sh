#!/bin/bash
# The source has an old copy of its catalog, which then grows, and the copy's disk fills. A pin is evacuated, source.dir is lost, and the
# catalog node is lost before the source has recovered. The pin ends. Breaks PIN1. In the control the disk has room.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../recovery/common.bash"
. "$(dirname "$0")/common.bash"
rescue_site --rate 8Mbit/s
own_place
fill file && publish 1 # A hold that costs nothing would stay.
must view early 0 --pin early
fill file && publish 2
must view next 0 --pin next
fill file && publish 3
must within 60 is source 'length == 1' holds

must python3 - "$DATA" <<'PYTHON' # A tree that takes 15 s to cross.
import os, sys
for i in range(5000):
    open(f"{sys.argv[1]}/{i}", "w").close()
    os.setxattr(f"{sys.argv[1]}/{i}", "user.meta", os.urandom(3000))
PYTHON
fill file && cp "$DATA/file" "$W/expected" && publish 4
control || fill_the_place 28
must view job 0 --pin job
fill file && publish 5
must within 90 is source 'length == 1' holds

each wipe source
each start source
sleep 8
each wipe catalog-0
each start catalog-0
within 120 eval '[ -n "$(shown 1)" ]' || broken "no job starts"
said=$(timeout -s KILL 90 cmp "$W/job/file" "$W/expected" 2>&1) || bug "no store was lost, and the pin's read gave: ${said:-no answer in 90 s}"
held "the evacuated pin reads"
