#!/bin/bash
# source.dir and all catalog nodes of a `directory` source are lost together, and it can't write beside its snapshots. The pin ends, unless
# the source must have another place for the copy of its catalog. In the control that place has moved. Breaks PIN1.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source-holds/common.bash"
copies_source
fill "$DATA/f" && publish 1001
read_only_copies
small_up --source "directory:$W/read-only/*"
! control || set_catalog_copy
must view job 0 --pin job
fill "$DATA/f" && publish 1002
must snap >/dev/null

must lab wipe source
must lab wipe catalog-0
must lab start source
must lab start catalog-0
publish 1003 && must on source snapshot >/dev/null
LIMIT=90 on worker-0 run --at "$W/at" -- true || broken "no job starts"
reads "$W/job/f" "$W/truth/1001/f" 60 || bug "nobody ended the pin, and its read gave: $WHY"
held "the pin reads"
