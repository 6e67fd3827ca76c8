#!/bin/bash
# An evacuation that doesn't fit gives its room back, and blocks no other pin's (STORE24, DIR5, PIN1). One store of three is down for a while, so a
# large pin gets a first copy. With `FirstCopied` no later try is abandoned, and part of its second copy keeps all the rest of the share. With all
# stores up again, a later small pin loses its files. In the control no store is down.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/restores.bash"
copies_source
mkdir "$DATA"/{small,large}
fill "$DATA/small/file" 30M && cp "$DATA/small/file" "$W/expected"
head -c 100M /dev/urandom | split -b 8K -a 4 - "$DATA/large/"
copy 1
up --source "directory:$COPIES/*" --catalogs 1 --stores 3 --workers 1 --rtt 2ms --store-capacity 200MiB 2>/dev/null
taken=0
must view large 0 --pin large --subtree large
next() { echo "$1" >"$DATA/version" && copy "$1" && must snap >/dev/null; }
kept() { on catalog-0 status --json | jq '(.stores.kept_bytes // 0) / 1048576 | floor'; }
rm -r "${DATA:?}/large" && next 2
control || must lab kill store-2
reconfigure source -e "s/^kept_for.*/kept_for = '20s'/" -e "s/^interval.*/interval = '2s'/"
control || { must within 180 eval '[ "$(kept)" -ge 103 ]'; sleep 10; must lab start store-2; }
must within 120 eval 'problems | grep -q "evacuate snapshot 1.*share"'
# One copy takes 103 MiB. Each new try takes more for a while.
within 120 eval 'taken=$(kept) && [ "$taken" -lt 110 ]' || bug "a failed evacuation of 100 MiB keeps $taken"

next 3
must view job 0 --pin job --subtree small
fill "$DATA/small/file" 1M && next 4
if control; then within 120 released 3; else within 30 released 3; fi
rm -r "${COPIES:?}"/{1,2,3}
for i in {1..10}; do fill "$DATA/other$i" 60M; done
reconfigure source "s/^kept_for.*/kept_for = '1h'/"
next 5
must job 0 -- sh -c "cat $W/at/other* >/dev/null" 2>/dev/null
reads "$W/job/file" "$W/expected" || bug "a failed evacuation of 100 MiB kept $taken, and a later job of 30 MiB got: $WHY"
held "the small pin reads, and the large one had $taken MiB"
