#!/bin/bash
# With `kept_for`, pins are evacuated before the site prunes, and a killed node costs only time (DIR5, PIN1, B9). A site of one store keeps such
# a pin with one copy. Here it has two, and one is down for the second half of `kept_for`. The link is up and the other store is empty, but
# `Keeper.Keep` waits for a second copy of its first 64 blocks, so the rest never crosses. In the control both stores run.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/restores.bash"
copies_source
fill "$DATA/file" 40M && cp "$DATA/file" "$W/expected"
copy 1
up --source "directory:$COPIES/*" --catalogs 1 --stores 2 --workers 1 --rtt 2ms
reconfigure source -e "s/^kept_for.*/kept_for = '30s'/" -e "s/^interval.*/interval = '2s'/"
next() { echo "$1" >"$DATA/version" && copy "$1" && made=$SECONDS && must snap >/dev/null; }
next 2 && end=$((made + 32))
must view job 0 --pin job
fill "$DATA/file" 1M
next 3
control || must lab kill store-1
for ((n = 4; SECONDS < end; n++)); do next "$n" && sleep 4; done
! control || within 60 is source 'all(.number != 2)' holds

said=$(problems worker-0)
rm -r "${COPIES:?}"/{1,2}
control || must lab start store-1
reads "$W/job/file" "$W/expected" || bug "one store of two was down for a while, and with both up the job got: $WHY. status had: $said"
held "the pin reads"
