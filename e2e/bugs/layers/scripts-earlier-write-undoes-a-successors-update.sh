#!/bin/bash
# A Slurm script makes an empty file, and its step on the second node then fills that. A second job starts with the step's copy, adds to it
# and ends. The Slurm job then ends, having written nothing more. In the control the script makes no file.
# Promise (writable.md): "A job that has started with a step's copy of a file counts as later than that step".
# Cause: a path has only its last mark, so rivalsFor in layer/history.go doesn't see that the script's write had lost to the step's.
. "$(dirname "$0")/slurm.bash"
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
install -d -o $ADA -g $ADA "$DATA/p"
site
slurm
flags=(--farsnap-pin=trial --farsnap-writable="$KEPT" --farsnap-writable-size=64MiB)
id=$(submit -N2 "${flags[@]}" "$(control || echo 'touch $AT/p/results;') srun -N1 -w worker-1 sh -c 'echo header >\$AT/p/results'; $GATE")
at_gate
must job 'grep -q header p/results; echo row >>p/results' --pin trial
open_gate
must within 60 in_state "$id" COMPLETED
[ "$(xargs <"$KEPT/p/results")" = "header row" ] || bug "both jobs succeeded, and DIR has only: '$(xargs <"$KEPT/p/results")'"
held "the second job's row is kept"
