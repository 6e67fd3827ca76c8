#!/bin/bash
# As hung-store-loses-an-expiring-pin.sh (DIR5, PIN1, B9, STORE16), but one store of three has a disk whose writes stall, and the job has begun to read.
# That store's first label hangs, and each batch of the first copy then waits `keepTimeout` for it. In the control the store is killed instead.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/restores.bash"
copies_source
fill "$DATA/file" 240M && cp "$DATA/file" "$W/expected"
copy 1
up --source "directory:$COPIES/*" --catalogs 1 --stores 3 --workers 1 --rtt 2ms
own_disk store-1 1500M
dir=$LAB/data/store-1
reconfigure source -e "s/^kept_for.*/kept_for = '80s'/" -e "s/^interval.*/interval = '2s'/"
next() { echo "$1" >"$DATA/version" && copy "$1" && made=$SECONDS && must snap >/dev/null; }
next 2 && end=$((made + 82))
must view job 0 --pin job
must head -c 40M "$W/job/file" >/dev/null
fill "$DATA/file" 1M
next 3
sleep 10 # Its read-ahead ends.
on_exit "fsfreeze -u $dir"
if control; then must lab kill store-1; else must fsfreeze -f "$dir"; fi
for ((n = 4; SECONDS < end; n++)); do next "$n" && sleep 4; done

said=$(on worker-0 status --json | jq -r '"kept \(.stores.kept_bytes / 1048576 | floor) MiB, and store-1 was \(.nodes[] | select(.name == "store-1") | .state)"')
rm -r "${COPIES:?}"/{1,2}
if control; then must lab start store-1; else must fsfreeze -u "$dir"; fi
reads "$W/job/file" "$W/expected" || bug "in 40 s the stores $said. The job got: $WHY"
held "the pin reads; the stores $said"
