#!/bin/bash
# After a step, a job's script moves its directory of results aside, lets another node try again, and moves it back. Its agent is restarted
# before the script ends. In the control the restart comes before the directory is moved back.
# Promise (writable.md): "Of two nodes that write one file, the later write wins", or the job fails.
# Cause: only the witness, which was in the agent's memory, knew of the rename. The files have no trace of it.
. "$(dirname "$0")/slurm.bash"
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
install -d -o $ADA -g $ADA "$DATA/p"
site
slurm
rest="mv out.bak out; $GATE"
! control || rest="$GATE; mv out.bak out"
echo 'cd "$AT/p"; mkdir -p out; echo bad >out/model' >"$OUT/task"
echo "cd \$AT/p; mkdir out; echo good >out/model; srun true; mv out out.bak; srun -D \$OUT -N1 -w worker-1 sh -e task; sleep 1; $rest" >"$OUT/script"
id=$(submit -N2 --farsnap-pin=trial --farsnap-writable="$KEPT" --farsnap-writable-size=64MiB "sh -e script")
at_gate
lab kill worker-0 && must lab start worker-0
open_gate
must within 90 over "$id"
found=$(cat "$KEPT/p/out/model") || broken "DIR has no model"
[ "$found" = good ] || ! in_state "$id" COMPLETED || bug "the job put the good model back last, and is COMPLETED; DIR has the $found one"
held "the job is $(state "$id"), and DIR has the $found model"
