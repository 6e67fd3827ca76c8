#!/bin/bash
# After a step, a job's script moves its model aside, lets another node try a new one, and moves the old one back. In the control it copies it back.
# Promise (writable.md): "Of two nodes that write one file, the later write wins". A rename onto a path counts as one (journal/order-of-changes.md).
# Cause: judgeFile in layer/changes.go finds the same inode and digest, so nothing is due, though the witness has heard the name come back.
. "$(dirname "$0")/slurm.bash"
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
install -d -o $ADA -g $ADA "$DATA/p"
site
slurm
verb='mv'
! control || verb='cp'
echo 'echo bad >"$AT/p/model"' >"$OUT/task"
echo "cd \$AT/p; echo good >model; srun true; mv model model.bak; srun -D \$OUT -N1 -w worker-1 sh -e task; sleep 1; $verb model.bak model" >"$OUT/script"
id=$(submit -N2 --farsnap-pin=trial --farsnap-writable="$KEPT" --farsnap-writable-size=64MiB "sh -e script")
must within 90 over "$id"
must in_state "$id" COMPLETED
found=$(cat "$KEPT/p/model")
[ "$found" = good ] || bug "the job put the good model back last, and is COMPLETED; DIR has only: $(grep -r . "$KEPT/p")"
held "the later change won"
