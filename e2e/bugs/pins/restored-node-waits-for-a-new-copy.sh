#!/bin/bash
# As restored-node-and-lost-source-end-a-pin, but the stores have seen a higher number than the source gives. Unless it adopts its
# newest copy again, no job starts until the site makes another. Breaks PIN1, PIN16. In the control nobody is late.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../recovery/common.bash"
. "$(dirname "$0")/../source-holds/common.bash"
copies_source
fill "$DATA/f" && publish 1001
read_only_copies
small_up --source "directory:$W/read-only/*" --pin-lifetime 30s --workers 2
back_up catalog-0
fill "$DATA/f" && publish 1002 && must snap >/dev/null
must view job 0 --pin job
fill "$DATA/f" && publish 1003 && must snap >/dev/null
sleep 5

each kill worker-0 store-0 store-1
each wipe source
restore catalog-0
fill "$DATA/f" && publish 1004
! control || each start worker-0 store-0 store-1
each start source catalog-0
LIMIT=15 snap
background view early 1
early=$!
sleep 1
control || each start store-0 store-1 worker-0
wait $early || bug "the new job got no view: $(problems catalog-0)"
reads "$W/job/f" "$W/truth/1002/f" 45 || bug "nobody ended the pin, no store was lost, and its read gave: $WHY"
held "the pin reads"
