#!/bin/bash
# A pruned pin keeps its first copy, and "what is kept whole is never given up" (docs/internals/storage.md, DIR5, PIN1). This one has lost a file, a store is down, and its whole tree
# is larger than the stores. A file changes, and is rescued in time. When the head has had half of `kept_for`, the stores give that copy up. In the control the head stays young.
#   SMALL=1   the whole tree fits; this holds
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/restores.bash"
. "$(dirname "$0")/once.bash"
ago() { date -u -d "-$1 hours" +%F_%H-%M; }
keep_for() { reconfigure source -e "s/^kept_for.*/kept_for = '$1h'/" -e "s/^interval.*/interval = '2s'/"; }
first=$(ago 100) second=$(ago 70) third=$(ago 20)
copies_source
fill "$DATA/a" 1M && fill "$DATA/b" 4M && cp "$DATA/b" "$W/expected"
[ -n "${SMALL:-}" ] || fill "$DATA/unchanged" 160M
copy "$first"
up --source "directory:$COPIES/*" --catalogs 1 --stores 3 --workers 1 --rtt 2ms --store-capacity 50MiB 2>/dev/null
must view job 0 --pin job
must lab kill catalog-0 && must lab kill store-1
keep_for 48
fill "$DATA/a" && copy "$second" && rm -r "${COPIES:?}/$first"
must lab start catalog-0
must snap >/dev/null
if [ -n "${SMALL:-}" ]; then sleep 50; else must within 90 eval 'problems catalog-0 | grep -q "lack room"'; fi

fill "$DATA/b" && next "$third"
must within 90 eval '[ "$(kept)" -ge 4 ]'
sleep 2
rm -r "${COPIES:?}/$second"
control || keep_for 30 # As if four more hours had passed.
within 20 eval '[ "$(kept)" = 0 ]'
left=$(kept)
on catalog-0 evict --pin job /b >/dev/null 2>&1 # It spares evacuated data, as full stores do.
must lab start store-1
reads "$W/job/b" "$W/expected" || bug "the stores had rescued 4 MiB, and then kept $left. The job got: $WHY"
held "the pin reads"
