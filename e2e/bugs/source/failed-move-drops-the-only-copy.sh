#!/bin/bash
# Evacuated data is never evicted while its pin lives (DIR5, PIN1). One store of two is down, so the other takes a first copy of an expiring pin, and the site
# prunes its snapshot. The store comes back with too little room. The move then fails, and gives up the labels of the only copy. In the control it has room.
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
rm -r "${COPIES:?}"/{1,2}
must lab start store-1
within 15 is worker-0 '.stores.kept_bytes < 40 * 1048576' status
kept=$(on worker-0 status --json | jq .stores.kept_bytes)
for i in {1..14}; do fill "$DATA/other$i" 20M; done
next "$n"
for i in {1..14}; do must job 0 --pin "other$i" -- cat "$W/at/other$i" >/dev/null 2>&1 && on worker-0 unpin "other$i" >/dev/null 2>&1; done
reads "$W/job/file" "$W/expected" || bug "the stores had kept all 40 MiB, then only $kept bytes, and the job got: $WHY"
held "the pin reads"
