#!/bin/bash
# An agent restarts while a job of two nodes is idle. Later, a step on each node writes out/status, a second apart, and then the first writes its logs. The control has no restart.
# Promise (writable.md): "Of two nodes that write one file, the later write wins", and a layer "outlasts a restart of the agent".
# Cause: only Set.build makes a witness, so the layer has none for the rest of its job, though no change was missed.
. "$(dirname "$0")/slurm.bash"
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
install -d -o $ADA -g $ADA "$DATA/p"
site
slurm
echo 'cd "$AT/p"; mkdir -p out; echo done >out/status' >"$OUT/task"
id=$(submit -N2 --farsnap-pin=trial --farsnap-writable="$KEPT" --farsnap-writable-size=64MiB \
	"srun true; $GATE; srun true; cd \$AT/p; mkdir out; echo started >out/status; sleep 1; srun -D \$OUT -N1 -w worker-1 sh -e task; echo bye | tee log >out/log")
at_gate
control || { lab kill worker-0 && must lab start worker-0; }
open_gate
must within 90 over "$id"
in_state "$id" COMPLETED || bug "the job is $(state "$id"): $(log "$id" | grep -m 1 farsnap:)"
must grep -qx 'done' "$KEPT/p/out/status"
held "the later write won"
