#!/bin/bash
# A Slurm job's step removes a kept file. A job that started before that step rewrites the file, and ends before the Slurm job.
# In the control the script removes the file, and not a step.
# Promise (writable.md): "of two that change the same file, the later to end wins, whichever is copied first".
# Cause: stamp.after and judge in layer/changes.go carry Own over but not Saved, so isWanted in receive.go never finds the change unseen.
. "$(dirname "$0")/slurm.bash"
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
install -d -o $ADA -g $ADA "$DATA/p"
site
slurm
must job 'echo first >p/state' --pin trial
background job "echo stale >p/state; $GATE" --pin trial
first=$!
at_gate
flags=(--farsnap-pin=trial --farsnap-writable="$KEPT" --farsnap-writable-size=64MiB)
id=$(submit "${flags[@]}" "$(control || echo srun) rm \$AT/p/state && echo removed; until [ -e \$OUT/end ]; do sleep 0.1; done")
must within 60 said "$id" removed
open_gate
must wait $first
touch "$OUT/end"
must within 60 over "$id"
must in_state "$id" COMPLETED
found=$(job 'grep -r . p || :' --pin trial) || broken "the last job failed"
[ -z "$found" ] || bug "the job that ended later removed the file, and the next job finds $found"
held "the later job's removal won"
