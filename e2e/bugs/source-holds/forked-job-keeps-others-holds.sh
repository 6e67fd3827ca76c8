#!/bin/bash
# While one site has a job on a snapshot that a recovered source's catalog has lost, each restart of the source strands all its holds. Another
# site's stay after their jobs end, whatever the budget. Breaks HOLD1, HOLD4, PIN17. In the control the source isn't restarted.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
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

lab wipe source
kill -STOP "$(pid catalog-b)"
lab resume catalog-0
must lab start source
change
within 40 head_is 2 || broken "the source didn't go on"
must on worker-0 pin forked >/dev/null
change
within 30 head_is 3 || broken "the first site didn't move on"
kill -CONT "$(pid catalog-b)"
within 60 head_is 3 worker-b || broken "the second site didn't resume"

must snap >/dev/null
number=$(head_number)
must on worker-0 pin job >/dev/null
must snap >/dev/null
control || { lab kill source && must lab start source; }
must within 60 snap >/dev/null
must on worker-0 unpin job >/dev/null
within 30 is_released "$number" || bug "snapshot $number stays though its job has ended; the source holds $(holds); status: $(problems)"
held "the hold went with its job"
