#!/bin/bash
# An agent restarts after the script of a two-node job has made out. A step then writes one shard on each node, and the script opens the results to its group.
# No two nodes write one file. The control has no restart.
# Promise (writable.md): a layer "outlasts a restart of the agent", and modes are kept.
# Cause: testimony.styled ignores all that the new witness heard of an older directory, so a chmod after the restart reaches back to the job's start.
. "$(dirname "$0")/slurm.bash"
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
install -d -o $ADA -g $ADA "$DATA/p"
site
slurm
echo 'umask 022; cd "$AT/p"; mkdir -p out; echo result >out/shard$SLURM_NODEID' >"$OUT/task"
id=$(submit -N2 --farsnap-pin=trial --farsnap-writable="$KEPT" --farsnap-writable-size=64MiB \
	"umask 022; mkdir \$AT/p/out; $GATE; srun -N1 -w worker-1 sh -e task; sleep 1; chmod -R g+w \$AT/p/out")
at_gate
control || { lab kill worker-0 && must lab start worker-0; }
open_gate
must within 90 over "$id"
in_state "$id" COMPLETED || bug "the job is $(state "$id"): $(log "$id" | grep -m 1 farsnap:)"
held "the job is complete, and out has mode $(stat -c %a "$KEPT/p/out")"
