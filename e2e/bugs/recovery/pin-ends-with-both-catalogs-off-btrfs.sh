#!/bin/bash
# source.dir and all catalog nodes of a `directory` source are lost together. The pinned copy is whole, but the driver can't list it
# again without its tree, so the pin ends. So does an evacuated pin on ZFS. In the control source.dir is kept. Breaks PIN1.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source-holds/common.bash"
copies_source
fill "$DATA/f" && publish 1001
small_up --source "directory:$COPIES/*"
must view job 0 --pin job
fill "$DATA/f" && publish 1002
must snap >/dev/null

if control; then must lab kill source; else must lab wipe source; fi
must lab wipe catalog-0
must lab start source
must lab start catalog-0
sleep 10 # for both-catalogs-lost-waits-for-a-new-copy.sh
publish 1003 && must on source snapshot >/dev/null
LIMIT=90 on worker-0 run --at "$W/at" -- true || broken "no job starts"
reads "$W/job/f" "$W/truth/1001/f" 60 || bug "nobody ended the pin, and its read gave: $WHY"
held "the pin reads"
