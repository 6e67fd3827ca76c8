#!/bin/bash
# A script moves a saved directory away and back. After that, a step on another node opens a directory in it to everybody.
# The job is COMPLETED, and DIR has the old mode. In the control the script moves nothing.
# Promise (writable.md): the next job starts with a job's changes, and "of two nodes that write one file, the later write wins".
# Cause: dateFound in layer/order.go makes a directory that is moved back due as a new one, which is then merged with its old mode.
. "$(dirname "$0")/slurm.bash"
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
install -d -o $ADA -g $ADA "$DATA/p"
site
slurm
must job 'mkdir p/out; mkdir -m 700 p/out/model' --pin trial
moves='mv out aside; mv aside out'
! control || moves=true
echo "cd \$AT/p; sleep 1; $moves; sleep 1; srun -D \$OUT -N1 -w worker-1 chmod 755 \$AT/p/out/model" >"$OUT/script"
id=$(submit -N2 --farsnap-pin=trial --farsnap-writable="$KEPT" --farsnap-writable-size=64MiB "sh -e script")
must within 90 over "$id"
must in_state "$id" COMPLETED
mode=$(job 'stat -c %a p/out/model' --pin trial) || broken "the next job failed"
[ "$mode" = 755 ] || bug "the job's last change was its only chmod, to 755, and it is COMPLETED; the next job finds $mode"
held "the chmod was kept"
