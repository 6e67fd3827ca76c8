#!/bin/bash
# A job has written half a result, and adds to a log. Its node's slurmd hangs, so the user cancels it and runs it again on another node,
# where it must wait for the first one's writes. Then the first node answers again. In the control the first job writes no log.
. "$(dirname "$0")/slurm.bash"
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
install -d -o $ADA -g $ADA "$DATA/p"
site
slurm
flags=(--farsnap-pin=trial --farsnap-writable="$KEPT" --farsnap-writable-size=64MiB)
old=$(submit -w worker-0 "${flags[@]}" "echo half >\$AT/p/result; touch waiting; while sleep 0.2; do date $(control || echo '>>$AT/p/log'); done")
at_gate
sleep 2
node=$(cat "$W/slurm/worker-0.pid")
on_exit "kill -CONT $node"
must kill -STOP "$node"
must ada scancel "$old"
new=$(submit -w worker-1 "${flags[@]}" 'sleep 3; echo whole >$AT/p/result')
must within 90 in_state "$new" RUNNING
sleep 8
must kill -CONT "$node"
must within 120 in_state "$old" CANCELLED
must within 90 in_state "$new" COMPLETED
found=$(cat "$KEPT/p/result")
[ "$found" = whole ] || bug "the rerun is COMPLETED, and the job that was cancelled before it began has replaced its result with: $found"
held "the rerun's result stays"
