#!/bin/bash
# An evacuation that doesn't fit gives its room back, and blocks no other pin's (STORE24, DIR5, PIN1, docs/internals/storage.md). A large pin doesn't fit, and the site prunes its
# snapshot while the source is restarted. The ledger then doesn't call that `pruned`, so `mayAbandon` is false for good, and part of a first copy fills the share.
# A later small pin loses its files. In the control the source sees the pruning.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/restores.bash"
. "$(dirname "$0")/once.bash"
copies_source
mkdir "$DATA"/{small,large}
fill "$DATA/small/file" 20M && cp "$DATA/small/file" "$W/expected"
head -c 100M /dev/urandom | split -b 64K -a 4 - "$DATA/large/"
copy 1
up --source "directory:$COPIES/*" --catalogs 1 --stores 2 --workers 1 --rtt 2ms --store-capacity 100MiB 2>/dev/null # A user has 30 MiB of each.
must on worker-0 pin large --subtree large >/dev/null
rm -r "${DATA:?}/large" && next 2
expire
end=$((SECONDS + 20))
must within 90 grep -q "can't evacuate snapshot 1.*share" "$LAB/logs/catalog-0.log"
sleep $((end > SECONDS ? end - SECONDS : 0))
control || must lab kill source
rm -r "${COPIES:?}/1"
control || must lab start source
must within 60 released 1
control || within 60 eval '[ "$(kept)" -gt 35 ] && sleep 6 && [ "$(kept)" -gt 35 ]'
taken=$(kept)

next 3
must view job 0 --pin job --subtree small
fill "$DATA/small/file" 1M && next 4
if control; then within 120 released 3; else within 40 released 3; fi
rm -r "${COPIES:?}"/{2,3}
on catalog-0 evict --pin job /small >/dev/null 2>&1 # It spares evacuated data, as full stores do.
reads "$W/job/file" "$W/expected" || bug "a failed evacuation kept $taken MiB, and a later job of 20 MiB got: $WHY"
held "the small pin reads, and the large one had $taken MiB"
