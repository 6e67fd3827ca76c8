#!/bin/bash
# A step on the first node writes a checkpoint, and a later step on the second node writes a newer one. The script then runs chmod -R.
# The control leaves that out.
# Promise (writable.md): "Of two nodes that write one file, the later write wins", and "a chmod takes nothing of another's contents".
# Cause: judgeFile in layer/changes.go has a digest only of files that were copied in, so the chmod of one that a step saved counts as a write at its ctime.
. "$(dirname "$0")/slurm.bash"
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
install -d -o $ADA -g $ADA "$DATA/p"
site
slurm
echo 'echo "$1" >"$AT/p/checkpoint"' >"$OUT/task"
flags=(--farsnap-pin=trial --farsnap-writable="$KEPT" --farsnap-writable-size=64MiB)
steps='srun -N1 -w worker-0 sh -e $OUT/task epoch1 && srun -N1 -w worker-1 sh -e $OUT/task epoch2'
id=$(submit -N2 "${flags[@]}" "$steps $(control || echo '&& chmod -R g+w $AT/p')")
within 60 over "$id" || broken "the job didn't end"
in_state "$id" COMPLETED || broken "the job is $(state "$id"): $(log "$id")"
found=$(job 'cat p/checkpoint' --pin trial)
[ "$found" = epoch2 ] || bug "the job is COMPLETED after writing epoch2, and the next job finds $found"
held "the later write was kept"
