#!/bin/bash
# source.dir is lost while the destination that is ahead is cut off, and the source gives its head's number to another snapshot. A job
# on the first can't read a cold file until the other site's job on the second ends. Breaks CAT17, CAT18. In the control that job ends.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source-holds/common.bash"
btrfs_source
# `snapshot` fails while the number may not stand, but takes one.
change() { fill "$DATA/f"; LIMIT=5 on source snapshot >/dev/null 2>&1; }
fill "$DATA/f"
small_up --source "btrfs:$DATA" --stores 1
second_site other
within 30 head_is 1 worker-b || broken "the second site has no head"
lab pause catalog-0
change
within 30 head_is 2 worker-b || broken "the second site isn't ahead"
must view old b
must cp "$DATA/f" "$W/truth"

lab wipe source
kill -STOP "$(pid catalog-b)"
lab resume catalog-0
must lab start source
change
within 40 head_is 2 || broken "the source didn't go on"
must on worker-0 pin job >/dev/null
change
within 30 head_is 3 || broken "the first site didn't move on"
if control; then must on worker-0 unpin job >/dev/null; fi

kill -CONT "$(pid catalog-b)"
resumed() { change; sleep 2 && head_is 3 worker-b; }
must within 35 resumed
reads "$W/old/f" "$W/truth" || bug "the second site's job can't read its file: $WHY; $(problems)"
held "the second site's job read its file"
