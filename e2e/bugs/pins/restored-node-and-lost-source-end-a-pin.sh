#!/bin/bash
# A source has no place for a copy of its catalog. source.dir is lost, and the catalog node is restored from before a pin. They start
# before the stores and the pin's worker. A new job pins a new tree under that pin's number, and the old pin ends. Breaks PIN1, TREE7. In the control nobody is late.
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
sleep 5

each kill worker-0 store-0 store-1
each wipe source
restore catalog-0
fill "$DATA/f" && publish 1003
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
