#!/bin/bash
# A user cancels a Slurm job, and goes on from its checkpoint with `farsnap run` on another worker. The job is COMPLETING, and still
# handles its SIGTERM. The run starts without the checkpoint, and replaces it. In the control it starts once the job has left the queue.
# Promise (LAYER3): the next job starts with a killed job's changes.
# Cause: a killed step's writes are copied by the epilog, and only a Slurm job waits for that (slurm/predecessors.go).
. "$(dirname "$0")/slurm.bash"
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
install -d -o $ADA -g $ADA "$DATA/p"
site
slurm $'PrologFlags=Alloc\nKillWait=60'
id=$(submit -w worker-1 --farsnap-pin=trial --farsnap-writable="$KEPT" --farsnap-writable-size=64MiB \
	'trap "until [ -e $OUT/go ]; do sleep 0.1; done; exit 1" TERM; echo 100 >$AT/p/epoch; echo ready; sleep 300 & wait')
must within 60 said "$id" ready
must ada scancel "$id"
must within 30 in_state "$id" COMPLETING
! control || { open_gate && must within 60 over "$id"; }
background job 'epoch=$(cat p/epoch || echo 0); echo $epoch >$OUT/resumed; until [ -e $OUT/go-on ]; do sleep 0.1; done; echo $((epoch + 1)) >p/epoch' --pin trial
run=$!
within 20 test -s "$OUT/resumed" # One that waits says nothing.
open_gate
must within 60 over "$id"
touch "$OUT/go-on"
wait $run || held "the run failed"
[ "$(cat "$KEPT/p/epoch")" = 101 ] || bug "the cancelled job had reached epoch 100; the run resumed from $(cat "$OUT/resumed") and exited with 0, and DIR has epoch $(cat "$KEPT/p/epoch")"
held "the run resumed from epoch 100"
