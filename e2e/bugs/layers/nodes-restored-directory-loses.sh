#!/bin/bash
# After a step, a job's script moves its directory of results aside, lets another node try again, and moves it back. In the control it copies it back.
# Promise (writable.md): "Of two nodes that write one file, the later write wins". A rename onto a path counts as one (journal/order-of-changes.md).
# Cause: dateFound in layer/order.go counts only a file that was itself moved away and back, and not one whose directory was.
. "$(dirname "$0")/slurm.bash"
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
install -d -o $ADA -g $ADA "$DATA/p"
site
slurm
verb='mv'
! control || verb='cp -r'
echo 'cd "$AT/p"; mkdir -p out; echo bad >out/model' >"$OUT/task"
echo "cd \$AT/p; mkdir out; echo good >out/model; srun true; mv out out.bak; srun -D \$OUT -N1 -w worker-1 sh -e task; sleep 1; $verb out.bak out" >"$OUT/script"
id=$(submit -N2 --farsnap-pin=trial --farsnap-writable="$KEPT" --farsnap-writable-size=64MiB "sh -e script")
must within 90 over "$id"
must in_state "$id" COMPLETED
[ "$(cat "$KEPT/p/out/model")" = good ] || bug "the job put the good model back last, and is COMPLETED; DIR has only: $(grep -r . "$KEPT/p")"
held "the later change won"
