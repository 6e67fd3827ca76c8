#!/bin/bash
# A pin that can't have two copies "gets one copy of all that it would lose" (docs/internals/storage.md, DIR5, PIN1, B9). The site keeps snapshots for 14 s, which the config accepts,
# and one store of two falls silent. The evacuation waits 15 to 20 s for it, so the expiring head's files are never copied. In the control that store is killed.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/restores.bash"
. "$(dirname "$0")/once.bash"
copies_source
fill "$DATA/first" && fill "$DATA/second" && cp "$DATA/second" "$W/expected"
copy 1
up --source "directory:$COPIES/*" --catalogs 1 --stores 2 --workers 1 --rtt 2ms
must view job 0 --pin job
fill "$DATA/first" && copy 2
background sleep 14 && expiry=$!
must snap >/dev/null
if control; then must lab kill store-1; else must lab pause store-1; fi
reconfigure source -e "s/^kept_for.*/kept_for = '14s'/" -e "s/^interval.*/interval = '2s'/"

wait "$expiry"
rm -r "${COPIES:?}"/{1,2}
if control; then must lab start store-1; else must lab resume store-1; fi
fill "$DATA/second" && next 3
reads "$W/job/second" "$W/expected" || bug "a store ran and had room, but the job got: $WHY"
held "the pin reads"
