#!/bin/bash
# With the catalog node down, one process waits to look up a name and another waits behind it. The agent restarts. It never sends a
# lookup back that an earlier agent had, so the second process can't be killed until the outage ends. Breaks MOUNT9.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source
files "$DATA/lib" 3 10
up --source "btrfs:$DATA" --workers 1 --catalogs 1
must view job 0
must test -d "$W/job/lib"
restart() { lab kill worker-0 && must lab start worker-0; }
restart # This empties the agent's cache of listings.
lab kill catalog-0

background stat "$W/job/lib/f0" >/dev/null 2>&1
within 20 grep -q request_wait_answer "/proc/$!/stack" || broken "the first lookup didn't wait"
background stat "$W/job/lib/f0" >/dev/null 2>&1
second=$!
within 20 grep -q d_alloc_parallel "/proc/$second/stack" || broken "the second lookup didn't wait"
control || restart
kill -9 $second
within 20 gone $second || bug "20 s after SIGKILL, the process that waits behind another's lookup is still there"
held "the waiting process could be killed"
