#!/bin/bash
# A Slurm job's step closes a file with chmod 600. A job that started before that step adds to the file, and ends before the Slurm job.
# In the control the script runs the chmod, and not a step.
# Promise (writable.md): "of two that change the same file, the later to end wins, whichever is copied first".
# Cause: a Restyled file is only incidental, so settle in layer/save.go doesn't make it Own, and apply in receive.go leaves no mark of it.
. "$(dirname "$0")/slurm.bash"
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
mkdir "$DATA/p"
echo first >"$DATA/p/names"
chown -R $ADA:$ADA "$DATA/p"
site
slurm
background job "echo second >>p/names; $GATE" --pin trial
first=$!
at_gate
flags=(--farsnap-pin=trial --farsnap-writable="$KEPT" --farsnap-writable-size=64MiB)
id=$(submit "${flags[@]}" "$(control || echo srun) chmod 600 \$AT/p/names && echo closed; until [ -e \$OUT/end ]; do sleep 0.1; done")
must within 60 said "$id" closed
open_gate
must wait $first
touch "$OUT/end"
must within 60 over "$id"
must in_state "$id" COMPLETED
found=$(job 'stat -c %a p/names' --pin trial) || broken "the last job failed"
[ "$found" = 600 ] || bug "the job that ended later set mode 600, and the next job finds $found"
held "the later job's mode won"
