#!/bin/bash
# A Slurm job's step writes a file, which is copied to DIR. A second job starts with that copy, adds to it and ends. Then the
# Slurm job ends, having written nothing more. In the control it ends before the second job starts.
. "$(dirname "$0")/slurm.bash"
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
install -d -o $ADA -g $ADA "$DATA/p"
site
slurm
id=$(submit --farsnap-pin=trial --farsnap-writable="$KEPT" --farsnap-writable-size=64MiB "srun sh -c 'echo header >\$AT/p/results'; $GATE")
at_gate
! control || { open_gate && must within 30 over "$id"; }
must job 'grep -q header p/results; echo row >>p/results' --pin trial
open_gate
must within 30 in_state "$id" COMPLETED
[ "$(xargs <"$KEPT/p/results")" = "header row" ] || bug "both jobs succeeded, and DIR has only: $(xargs <"$KEPT/p/results")"
held "the second job's row is kept"
