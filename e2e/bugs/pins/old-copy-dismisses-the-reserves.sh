#!/bin/bash
# The source could once write the copy of its catalog, and now can't. After losing source.dir it takes that old copy for enough, so the
# reserves drop their trees. The catalog node is lost before the source has recovered. Breaks PIN1. In the control there is no old copy.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../history/common.bash"
. "$(dirname "$0")/common.bash"
rescue_site --rate 8Mbit/s
reserves() { compgen -G "$LAB/data/store-*/reserve" >/dev/null; }
! control || block_the_copy
must view early 0 --pin early
fill file && publish 2
must view next 0 --pin next
fill file && publish 3
must within 60 is source 'length == 1' holds
control || block_the_copy

must python3 - "$DATA" <<'PYTHON' # A tree that takes 15 s to cross.
import os, sys
for i in range(5000):
    open(f"{sys.argv[1]}/{i}", "w").close()
    os.setxattr(f"{sys.argv[1]}/{i}", "user.meta", os.urandom(3000))
PYTHON
fill file && cp "$DATA/file" "$W/expected" && publish 4
must view job 0 --pin job
fill file && publish 5
must within 90 is source 'length == 1' holds
must reserves

each wipe source
each start source
within 8 eval '! reserves'
reserves && kept=kept || kept=dropped
each wipe catalog-0
each start catalog-0
within 120 eval '[ -n "$(shown 1)" ]' || broken "no job starts"
said=$(timeout -s KILL 90 cmp "$W/job/file" "$W/expected" 2>&1) || bug "no store was lost, they $kept the trees, and the pin's read gave: ${said:-no answer in 90 s}"
held "the evacuated pin reads"
