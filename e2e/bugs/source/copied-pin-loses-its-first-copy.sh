#!/bin/bash
# A pin made with --like outlasts its model, and what is kept whole stays (PIN7, PIN1, STORE22, docs/internals/storage.md). A pin fits in the stores only once, and
# the site has pruned its snapshot. Between two tries its `Move` is 0, so `makeLike` lets the copy inherit nothing. When the job's own pin ends, the only copies
# become evictable until the next try, which a large pin of that snapshot puts off. In the control the job's pin stays.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/restores.bash"
. "$(dirname "$0")/once.bash"
copies_source
mkdir "$DATA"/{mine,large}
fill "$DATA/mine/file" 40M && cp "$DATA/mine/file" "$W/expected"
fill "$DATA/large/file" 100M
copy 1
up --source "directory:$COPIES/*" --catalogs 1 --stores 2 --workers 1 --rtt 2ms --rate 100Mbit --store-capacity 100MiB 2>/dev/null # A user has 30 MiB of each.
must on worker-0 pin job --subtree mine >/dev/null
must on worker-0 pin large --subtree large >/dev/null
must on worker-0 warm --pin job /mine >/dev/null 2>&1 # So it is kept before the large pin can take the room.
fill "$DATA/mine/file" 1M && fill "$DATA/large/file" 1M
next 2
expire
must within 90 eval 'problems worker-0 | grep -q "evacuate snapshot 1.*share" && [ "$(kept)" = 40 ]'
rm -r "${COPIES:?}/1"
must within 60 released 1
must resting 25
must within 6 eval '[ "$(kept)" = 40 ]'

must on worker-0 pin rerun --like job >/dev/null
control || must on worker-0 unpin job >/dev/null
control || within 35 eval '[ "$(kept)" -lt 10 ]'
left=$(kept)
on catalog-0 evict --pin rerun /mine >/dev/null 2>&1 # It spares evacuated data, as full stores do.
must view rerun 0 --pin rerun
reads "$W/rerun/file" "$W/expected" || bug "the stores kept all 40 MiB of the pin, then $left for its copy, which got: $WHY"
held "the copy reads, with $left MiB kept"
