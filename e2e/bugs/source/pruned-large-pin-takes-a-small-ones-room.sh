#!/bin/bash
# An evacuation that doesn't fit gives its room back, and blocks no other pin's (STORE24, DIR5, PIN1). A large pin doesn't fit, and the site prunes
# its snapshot on time. Its rescue doesn't fit either, but is never abandoned, as its hold isn't `stillHeld`. So it keeps the stores' share, and a
# later small pin loses its files. Nothing has failed. In the control the site keeps the large pin's snapshot.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/restores.bash"
copies_source
mkdir "$DATA"/{small,large}
fill "$DATA/small/file" 20M && cp "$DATA/small/file" "$W/expected"
head -c 90M /dev/urandom | split -b 8K -a 4 - "$DATA/large/"
copy 1
up --source "directory:$COPIES/*" --catalogs 1 --stores 2 --workers 1 --rtt 2ms --store-capacity 200MiB 2>/dev/null
must view large 0 --pin large --subtree large
next() { echo "$1" >"$DATA/version" && copy "$1" && must snap >/dev/null; }
kept() { on catalog-0 status --json | jq '(.stores.kept_bytes // 0) / 1048576 | floor'; }
rm -r "${DATA:?}/large" && next 2
reconfigure source -e "s/^kept_for.*/kept_for = '20s'/" -e "s/^interval.*/interval = '2s'/"
end=$((SECONDS + 20))
must within 120 grep -q "can't evacuate snapshot 1.*share" "$LAB/logs/catalog-0.log"
sleep $((end > SECONDS ? end - SECONDS : 0))
echo "before the pruning: $(kept) MiB"
control || rm -r "${COPIES:?}/1"
control || within 40 eval '[ "$(kept)" -gt 90 ] && sleep 3 && [ "$(kept)" -gt 90 ]'
taken=$(kept)

next 3
must view job 0 --pin job --subtree small
fill "$DATA/small/file" 1M && next 4
if control; then within 120 released 3; else within 30 released 3; fi
released 3 && moved=1
echo "source: $(problems)"
rm -r "${COPIES:?}"/{2,3}
for i in {1..16}; do fill "$DATA/other$i" 20M; done
reconfigure source "s/^kept_for.*/kept_for = '1h'/"
next 5
for i in {1..16}; do must job 0 -- cat "$W/at/other$i" >/dev/null 2>&1; done
reads "$W/job/file" "$W/expected" || bug "a failed evacuation kept $taken MiB, and a later job of 20 MiB got: $WHY"
held "the small pin reads (evacuated: ${moved:-0}), and the large one had $taken MiB"
