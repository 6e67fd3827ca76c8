#!/bin/bash
# The source takes one snapshot with its clock an hour ahead, and a job at the second destination pins it. When source.dir is
# later lost, the two destinations of one history count as forked: one gets no snapshot and no cold file. Breaks SRC2, PIN1, CAT18.
# Only that process has the wrong clock. In the control it is right.
# shellcheck disable=SC2119,SC2317
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source-holds/common.bash"
. "$(dirname "$0")/../helpers/faults.bash"
btrfs_source 300M
small_up --source "btrfs:$DATA"
second_site other
must within 30 head_is 1 worker-b
control || shift_clock source 3600
fill "$DATA/f" && cp "$DATA/f" "$W/truth"
must snap >/dev/null
must view job b --pin job
control || shift_clock source 0
fill "$DATA/f"
must snap >/dev/null
sleep 12

must lab wipe source
# The site without the pin calls first.
kill -STOP "$(pid catalog-b)"
must lab start source
sleep 3
kill -CONT "$(pid catalog-b)"
sleep 5
LIMIT=30 on source snapshot >/dev/null
both() { head_is 4 worker-0 && head_is 4 worker-b; }
within 40 both && moved=yes || moved=no
reads "$W/job/f" "$W/truth" 20 && WHY=right
[[ $moved = yes && $WHY = right ]] || bug "both sites moved on: $moved; the job's read: $WHY; status says: $(problems source)"
held "both sites went on, and the job read its file"
