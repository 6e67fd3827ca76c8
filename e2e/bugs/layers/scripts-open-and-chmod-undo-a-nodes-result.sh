#!/bin/bash
# No fault. The script of a two-node job writes a draft, and a step on the other node writes the result there. The script then opens its file for
# writing without a write, as SQLite does to read, and runs chmod. In the control it opens it only for reading.
# Promise (writable.md): "A file that a job only opened for writing is no change, and a `chmod` takes nothing of another's contents".
# Cause: witness.note takes each FAN_CLOSE_WRITE for a write, and the chmod has moved the ctime that would bound it.
. "$(dirname "$0")/slurm.bash"
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
install -d -o $ADA -g $ADA "$DATA/p"
site
slurm
echo 'echo result >"$AT/p/db"' >"$OUT/task"
open='<>'
! control || open='<'
id=$(submit -N2 --farsnap-pin=trial --farsnap-writable="$KEPT" --farsnap-writable-size=64MiB \
	"cd \$AT/p && echo draft >db && srun -D \$OUT -N1 -w worker-1 sh -e task && cat ${open}db && chmod -R g+w .")
must within 90 in_state "$id" COMPLETED
found=$(job 'cat p/db' --pin trial) || broken "the next job failed"
[ "$found" = result ] || bug "the job is COMPLETED, and the next job finds: $found"
held "the later write won"
