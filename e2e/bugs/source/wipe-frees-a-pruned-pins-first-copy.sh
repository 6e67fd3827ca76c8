#!/bin/bash
# A live pin stays readable through the loss of all catalog nodes, and a whole first copy stays (CHECK7, PIN11, journal/room-for-evacuation.md). A pin fits once but
# not twice, and the site prunes its snapshot. The catalog node is wiped, so the pin forgets its first copy. More of its files then change than fit, and as the
# source calls its hold pruned, the try is abandoned with every earlier label. The only copy is then evicted. The control leaves out the wipe.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/restores.bash"
copies_source
mkdir "$DATA/in"
fill "$DATA/in/early" 44M && fill "$DATA/in/late" 30M && cp "$DATA/in/early" "$W/expected"
copy 1
up --source "directory:$COPIES/*" --catalogs 1 --stores 2 --workers 1 --store-capacity 100MB --rtt 2ms 2>/dev/null # One user's share is 30 MB of each.
reconfigure source -e "s/^kept_for.*/kept_for = '30s'/" -e "s/^interval.*/interval = '2s'/"
n=1
# next: publishes a copy, and returns when it is the head.
next() { n=$((n + 1)) && copy "$n" && must snap >/dev/null; }
keeps() { is catalog-0 "(.stores.kept_bytes // 0) / 1048576 | $1" status; }
next
must view job 0 --pin job --read-timeout 20s
rm "$DATA/in/early" && next
next_until() { next && sleep 5 && "$@"; }
must within 90 next_until keeps '. > 43 and . < 46' # one whole copy
rm -r "${COPIES:?}"/{1,2}
must within 30 eval 'problems | grep -q "no longer held"'

control || { each wipe catalog-0 && each start catalog-0; }
rm "$DATA/in/late" && next
within 40 next_until keeps '. < 40'
on catalog-0 evict --pin job in >/dev/null 2>&1 # It spares evacuated data, as full stores do.
reads "$W/job/in/early" "$W/expected" || bug "the stores had one whole copy of that file, but the job got: $WHY"
held "the file reads"
