#!/bin/bash
# An expiring pin gets a first copy while only one machine has room (docs/internals/storage.md, DIR5, PIN1). One store of two is down, so the other takes that copy. The store comes back
# with too little room, just before the site prunes. The hold is `stillHeld`, though expiring, so the move gives up the only copy. In the control the store has room.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/restores.bash"
copies_source
fill "$DATA/file" 40M && cp "$DATA/file" "$W/expected"
copy 1
up --source "directory:$COPIES/*" --catalogs 1 --stores 2 --workers 1 --rtt 2ms --store-capacity 200MiB 2>/dev/null
control || reconfigure store-1 "s/^capacity.*/capacity = '64MB'/"
reconfigure source -e "s/^kept_for.*/kept_for = '30s'/" -e "s/^interval.*/interval = '2s'/"
next() { echo "$1" >"$DATA/version" && copy "$1" && made=$SECONDS && must snap >/dev/null; }
next 2 && end=$((made + 32))
must view job 0 --pin job
fill "$DATA/file" 1M
must lab kill store-1
for ((n = 3; SECONDS < end; n++)); do next "$n" && sleep 4; done
within 20 is worker-0 '.stores.kept_bytes > 40 * 1048576' status || broken "no first copy: $(problems worker-0)"
must lab start store-1
control || within 60 is worker-0 '.stores.kept_bytes < 40 * 1048576' status
kept=$(on worker-0 status --json | jq .stores.kept_bytes)
rm -r "${COPIES:?}"/{1,2}
for i in {1..16}; do fill "$DATA/other$i" 20M; done
next "$n"
for i in {1..16}; do must job 0 --pin "other$i" -- cat "$W/at/other$i" >/dev/null 2>&1 && on worker-0 unpin "other$i" >/dev/null 2>&1; done
reads "$W/job/file" "$W/expected" || bug "the stores had kept all 40 MiB, then only $kept bytes, and the job got: $WHY"
held "the pin reads, with $kept bytes kept"
