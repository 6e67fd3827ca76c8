#!/bin/bash
# A pin that fits in the stores once "gets one copy of all that it would lose" (docs/internals/storage.md, DIR5, PIN1). A store is retired, and its hand-over takes one heir past the
# user's share. Each try labels all blocks anew, which that heir refuses though it has them, so they are copied to the other, and the try fails. A small file that changes
# later is never kept, though a store has ample room. In the control no store is retired.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/restores.bash"
. "$(dirname "$0")/once.bash"
copies_source
fill "$DATA/large" 90M && fill "$DATA/small" && cp "$DATA/small" "$W/expected"
copy 1
up --source "directory:$COPIES/*" --catalogs 1 --stores 3 --workers 1 --rtt 2ms --store-capacity 260MiB 2>/dev/null # A user has 78 MiB of it.
reconfigure store-1 "s/^capacity.*/capacity = '100MiB'/" # A user has 30 MiB, and all have 40.
reconfigure store-2 "s/^capacity.*/capacity = '180MiB'/"
must view job 0 --pin job
retire() { must on catalog-0 retire store-2 >/dev/null 2>&1 && must lab kill store-2; }
fill "$DATA/large" 1M && next 2
expire
must within 90 eval 'problems worker-0 | grep -q "evacuate snapshot 1.*share" && [ "$(kept)" = 90 ]'
control || retire

fill "$DATA/small" && next 3
must tried && must tried
left=$(kept)
rm -r "${COPIES:?}"/{1,2}
on catalog-0 evict --pin job /small >/dev/null 2>&1 # It spares evacuated data, as full stores do.
reads "$W/job/small" "$W/expected" || bug "the stores keep $left MiB and have room for 108, but after two tries a file of 300 KiB gave: $WHY"
held "the pin reads"
