#!/bin/bash
# As down-store-loses-an-expiring-pin.sh (DIR5, PIN1, B9), but the store is silent, like a machine without power. Each batch of the first copy has a new
# placer, which asks that store again and waits for `keepTimeout`. So 20 s pass for the first 16 MB, and 20 more for the next 32. In the control it is killed.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/restores.bash"
copies_source
fill "$DATA/file" 120M && cp "$DATA/file" "$W/expected"
copy 1
up --source "directory:$COPIES/*" --catalogs 1 --stores 2 --workers 1 --rtt 2ms
reconfigure source -e "s/^kept_for.*/kept_for = '80s'/" -e "s/^interval.*/interval = '2s'/"
next() { echo "$1" >"$DATA/version" && copy "$1" && made=$SECONDS && must snap >/dev/null; }
next 2 && end=$((made + 82))
must view job 0 --pin job
fill "$DATA/file" 1M
next 3
if control; then must lab kill store-1; else must lab pause store-1; fi
for ((n = 4; SECONDS < end; n++)); do next "$n" && sleep 4; done

kept=$(on worker-0 status --json | jq '.stores.kept_bytes / 1048576 | floor')
rm -r "${COPIES:?}"/{1,2}
if control; then must lab start store-1; else must lab resume store-1; fi
reads "$W/job/file" "$W/expected" || bug "in 40 s the store that ran kept $kept of 120 MiB, and the job got: $WHY"
held "the pin reads"
