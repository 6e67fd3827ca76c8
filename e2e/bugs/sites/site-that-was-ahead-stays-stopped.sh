#!/bin/bash
# K30. source.dir is lost while the destination that is ahead is cut off, and the source goes on with the other. One pin there then
# keeps the first from getting any snapshot, for as long as that job runs. Breaks CAT17, CAT18. In the control the job ends.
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
within "${WAIT:-35}" resumed ||
	bug "${WAIT:-35} s after its return the second site has snapshot $(head_number worker-b), and the first $(head_number): $(problems worker-b)"
held "the second site went on to snapshot $(head_number worker-b)"
