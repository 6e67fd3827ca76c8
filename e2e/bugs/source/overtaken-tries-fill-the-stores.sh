#!/bin/bash
# A pruned pin "first gets one copy of all that it would lose" (docs/internals/storage.md, DIR5, PIN1). This one has lost a file, and a store is down. Each head overtakes a try
# that has labelled all blocks again, and those labels stay, until a file that changes has no room. In the control the pin has lost no file.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/restores.bash"
. "$(dirname "$0")/once.bash"
ago() { date -u -d "-$1 hours" +%F_%H-%M; }
keep_for() { reconfigure source -e "s/^kept_for.*/kept_for = '$1h'/" -e "s/^interval.*/interval = '2s'/"; }
# head_of HOURS: publishes a head of that age. As if time had passed, the one before has then had half of `kept_for`.
head_of() { next "$(ago "$1")" && keep_for $((2 * $1 + 10)); }
copies_source
mkdir "$DATA/many" && python3 -c 'import sys
for i in range(10000): open(f"{sys.argv[1]}/{i}", "w").write(str(i))' "$DATA/many"
for i in $(seq 16); do fill "$DATA/many/large$i" 256K; done
fill "$DATA/a" 8K && fill "$DATA/b" 2500K && cp "$DATA/b" "$W/expected"
first=$(ago 100)
copy "$first"
up --source "directory:$COPIES/*" --catalogs 1 --stores 3 --workers 1 --rtt 2ms --store-capacity 20MiB 2>/dev/null
must view job 0 --pin job
must lab kill catalog-0 && must lab kill store-1
keep_for 180
control || fill "$DATA/a"
copy "$(ago 80)" && rm -r "${COPIES:?}/$first"
must lab start catalog-0
must snap >/dev/null
rm -r "${DATA:?}/many"
head_of 70
must within 90 eval '[ "$(kept)" -ge 7 ]'
for hours in 60 50 40; do
	sleep 3
	head_of $hours
	within 12 eval '[ "$(kept)" -gt $((7 + (60 - hours) / 10)) ]'
done
sleep 3
fill "$DATA/b" && head_of 30
sleep 30
left=$(kept)
find "${COPIES:?}" -mindepth 1 -maxdepth 1 -name '2*' | sort | head -n -1 | xargs rm -r
must lab start store-1
on catalog-0 evict --pin job /b >/dev/null 2>&1 # It spares evacuated data, as full stores do.
reads "$W/job/b" "$W/expected" || bug "one copy of all takes under 10 MiB of the user's 12. The stores keep $left, and the job got: $WHY"
held "the pin reads, and the stores keep $left MiB"
