#!/bin/bash
# No fault. The script of a two-node job has a file with two names, a and b. A step on the other node writes b. The script then restores the file
# with `cp -p best b`. In the control b is a copy of a.
# Promise (writable.md): "Of two nodes that write one file, the later write wins", and files keep their hard links.
# Cause: the witness hears of a write only under the first name, which overlayfs opens, and testimony.narrow takes that for all that happened to the other.
. "$(dirname "$0")/slurm.bash"
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
install -d -o $ADA -g $ADA "$DATA/p"
site
slurm
echo 'echo second >"$AT/p/b"' >"$OUT/task"
link='ln'
! control || link='cp'
id=$(submit -N2 --farsnap-pin=trial --farsnap-writable="$KEPT" --farsnap-writable-size=64MiB \
	"cd \$AT/p && echo last >best && echo first >a && $link a b && srun -D \$OUT -N1 -w worker-1 sh -e task && cp -p best b")
must within 90 in_state "$id" COMPLETED
found=$(job 'cat p/b' --pin trial) || broken "the next job failed"
[ "$found" = last ] || bug "the job is COMPLETED, and the next job finds: $found"
held "the later write won"
