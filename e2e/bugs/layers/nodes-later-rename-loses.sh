#!/bin/bash
# A job's script prepares the directory `new`. A step on its second node writes `latest`. The script then completes `new`, and renames it
# to `latest`. In the control it writes all of its files after the step.
# Promise (writable.md): "Of two nodes that write one file, the later write wins".
# Cause: a file is dated by its own ctime, which its directory's rename doesn't move. dateRenames in layer/save.go mends that only after a job's end.
. "$(dirname "$0")/slurm.bash"
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
install -d -o $ADA -g $ADA "$DATA/p"
site
slurm
echo 'cd "$AT/p"; mkdir latest; echo 1 >latest/weights; echo 1 >latest/epoch' >"$OUT/task"
steps='cd $AT/p && mkdir new && echo 2 >new/weights && srun -D $OUT -N1 -w worker-1 sh -e task'
! control || steps+=' && echo 2 >new/weights'
id=$(submit -N2 --farsnap-pin=trial --farsnap-writable="$KEPT" --farsnap-writable-size=64MiB "$steps && echo 2 >new/epoch && mv new latest")
must within 90 in_state "$id" COMPLETED
found=$(job 'cd p/latest; grep . epoch weights | xargs' --pin trial) || broken "the next job failed"
[ "$found" = "epoch:2 weights:2" ] || bug "the job's last act was to rename its second checkpoint into place, and the next job finds $found"
held "the later checkpoint was kept"
