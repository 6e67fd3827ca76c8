#!/bin/bash
# An evacuation that doesn't fit blocks no other pin's, and a pin that fits once keeps that copy (STORE24, docs/internals/storage.md, DIR5, PIN1). Four pins have the same expiring
# snapshot, and three are too large. `oneCrowdedLocked` takes turns only by hold, so each try runs them side by side, and all find the share full. Nothing has
# failed. In the control the large pins are left out.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/restores.bash"
. "$(dirname "$0")/once.bash"
copies_source
mkdir "$DATA"/{mine,large{1..3}}
fill "$DATA/mine/file" 36M && cp "$DATA/mine/file" "$W/expected"
for i in {1..3}; do fill "$DATA/large$i/file" 64M; done
copy 1
up --source "directory:$COPIES/*" --catalogs 1 --stores 2 --workers 1 --rtt 2ms --store-capacity 100MiB 2>/dev/null # A user has 30 MiB of each.
must view job 0 --pin job --subtree mine
control || for i in {1..3}; do must on worker-0 pin "large$i" --subtree "large$i" >/dev/null; done
fill "$DATA/mine/file" 1M && rm -r "${DATA:?}"/large? && next 2
expire
must within 90 eval 'problems worker-0 | grep -q "evacuate snapshot 1.*share"'
must resting 14
sleep 6
left=$(kept)
rm -r "${COPIES:?}/1"
must within 60 released 1
on catalog-0 evict --pin job /mine >/dev/null 2>&1 # It spares evacuated data, as full stores do.
reads "$W/job/file" "$W/expected" || bug "after several tries the stores keep $left MiB and have room for 60, and the pin of 36 MiB got: $WHY"
held "the pin reads, with $left MiB kept"
