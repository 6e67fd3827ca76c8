#!/bin/bash
# A `directory` source that can't write beside its snapshots loses source.dir while the destination that is ahead is cut off, and gives
# that one's number to another snapshot. A job on the first can't read a cold file until the other site's job on the second ends.
# Breaks CAT17, CAT18. In the control the source can write there.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source-holds/common.bash"
copies_source
# `snapshot` fails while the number may not stand, but takes one.
name=1001
change() { fill "$DATA/f" && publish $((++name)); LIMIT=5 on source snapshot >/dev/null 2>&1; }
fill "$DATA/f" && publish $name
follow=$COPIES
control || { follow=$W/read-only && read_only_copies; }
small_up --source "directory:$follow/*" --stores 1
second_site other
within 60 head_is 1 worker-b || broken "the second site has no head"
lab pause catalog-0
change
within 60 head_is 2 worker-b || broken "the second site isn't ahead"
must view old b
must cp "$DATA/f" "$W/pinned"

lab wipe source
kill -STOP "$(pid catalog-b)"
lab resume catalog-0
must lab start source
moved() { local from; from=$(head_number) && change && within 20 head_is $((from + 1)); }
must within 90 moved
must on worker-0 pin job >/dev/null
must within 60 moved

kill -CONT "$(pid catalog-b)"
resumed() { change; sleep 2 && head_is 3 worker-b; }
must within 60 resumed
reads "$W/old/f" "$W/pinned" || bug "the second site's job can't read its file: $WHY; $(problems)"
held "the second site's job read its file"
