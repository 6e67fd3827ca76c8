#!/bin/bash
# A source has no place for a copy of its catalog. source.dir and the catalog node are lost, and the operator sets catalog_copy, as `status`
# has advised, before starting them. The stores start a few seconds later, and the pin ends. Breaks PIN1. In the control the config stays.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../recovery/common.bash"
. "$(dirname "$0")/../source-holds/common.bash"
copies_source
fill "$DATA/f" && publish 1001
read_only_copies
small_up --source "directory:$W/read-only/*" --pin-lifetime 5m --workers 2
fill "$DATA/f" && publish 1002 && must snap >/dev/null
must view job 0 --pin job
sleep 5

each kill store-0 store-1
each wipe source catalog-0
fill "$DATA/f" && publish 1003
if control; then each start source; else set_catalog_copy; fi
each start catalog-0
LIMIT=12 snap
sleep 3
each start store-0 store-1
reads "$W/job/f" "$W/truth/1002/f" 45 || bug "nobody ended the pin, no store was lost, and its read gave: $WHY"
held "the pin reads"
