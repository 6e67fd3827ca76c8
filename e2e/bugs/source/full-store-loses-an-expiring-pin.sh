#!/bin/bash
# While only one machine "is up or has room", and the hold can't last, it takes a first copy (docs/internals/storage.md, DIR5, PIN1). Here one store of two lacks room.
# `Keeper.Keep` returns ErrNoRoom without waiting, so `shipInTime` never asks for that copy. In the control that store is down instead.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/restores.bash"
copies_source
fill "$DATA/file" 70M && cp "$DATA/file" "$W/expected"
copy 1
up --source "directory:$COPIES/*" --catalogs 1 --stores 2 --workers 1 --rtt 2ms
reconfigure store-1 "s/^capacity.*/capacity = '64MB'/"
reconfigure source -e "s/^kept_for.*/kept_for = '30s'/" -e "s/^interval.*/interval = '2s'/"
next() { echo "$1" >"$DATA/version" && copy "$1" && made=$SECONDS && must snap >/dev/null; }
next 2 && end=$((made + 32))
must view job 0 --pin job
fill "$DATA/file" 1M
! control || must lab kill store-1
for ((n = 3; SECONDS < end; n++)); do next "$n" && sleep 4; done
! control || within 60 is worker-0 '.stores.kept_bytes > 70 * 1048576' status

said=$(problems worker-0)
rm -r "${COPIES:?}"/{1,2}
reads "$W/job/file" "$W/expected" || bug "one store had 400 MB for the pin's 70, but the job got: $WHY. status had: $said"
held "the pin reads"
