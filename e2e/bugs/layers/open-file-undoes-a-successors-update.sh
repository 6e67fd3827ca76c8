#!/bin/bash
# A Slurm script opens a file for its step's output, and the step's end copies it. A second job starts with that copy, adds to it and ends.
# The Slurm job then ends, having written nothing more. In the control the step itself opens the file.
# Promise (writable.md): "A job that has started with a step's copy of a file counts as later than that step".
# Cause: judgeFile in layer/changes.go keeps no ctime for a file that is open for writing, and no digest, so the next copy takes it for a new change.
. "$(dirname "$0")/slurm.bash"
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
install -d -o $ADA -g $ADA "$DATA/p"
site
slurm
step='srun echo header >$AT/p/results'
! control || step="srun sh -c 'echo header >\$AT/p/results'"
id=$(submit --farsnap-pin=trial --farsnap-writable="$KEPT" --farsnap-writable-size=64MiB "$step; $GATE")
at_gate
must job 'grep -q header p/results; echo row >>p/results' --pin trial
open_gate
must within 60 in_state "$id" COMPLETED
[ "$(xargs <"$KEPT/p/results")" = "header row" ] || bug "both jobs succeeded, and DIR has only: $(xargs <"$KEPT/p/results")"
held "the second job's row is kept"
