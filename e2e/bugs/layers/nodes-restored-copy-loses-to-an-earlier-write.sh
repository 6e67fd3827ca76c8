#!/bin/bash
# The first node puts the best checkpoint in place with `cp -p`. A step on the second node writes a worse one, so the script repeats its `cp -p`.
# The control repeats it without -p.
# Promise (writable.md): "Of two nodes that write one file, the later write wins".
# Cause: judgeFile in layer/changes.go takes a rewrite with the bytes and time that a step has saved for no change, and keeps the old Wrote.
. "$(dirname "$0")/slurm.bash"
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
install -d -o $ADA -g $ADA "$DATA/p"
echo best >"$DATA/p/best"
site
slurm
echo 'echo worse >"$AT/p/model"' >"$OUT/task"
flags=(--farsnap-pin=trial --farsnap-writable="$KEPT" --farsnap-writable-size=64MiB)
steps='srun -N1 -w worker-0 cp -p $AT/p/best $AT/p/model && srun -N1 -w worker-1 sh -e task'
id=$(submit -N2 "${flags[@]}" "$steps && cp $(control || echo -p) \$AT/p/best \$AT/p/model")
must within 90 in_state "$id" COMPLETED
found=$(job 'cat p/model' --pin trial)
[ "$found" = best ] || bug "the job is COMPLETED, its last write was best, and the next job finds $found"
held "the later write was kept"
