#!/bin/bash
# Both nodes of one job make the directory `out` and write in it. The script closes it for a step, and opens it at the end. The control never closes it.
# Promise (writable.md): modes are kept, and the next job starts with them.
# Cause: Restyled stays the style from before the first chmod, so restyle in layer/restyle.go takes this layer's own earlier chmod for the other node's choice, and only narrows.
. "$(dirname "$0")/slurm.bash"
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
install -d -o $ADA -g $ADA "$DATA/p"
site
slurm
echo 'mkdir -p "$AT/p/out"; echo result >"$AT/p/out/$SLURMD_NODENAME"' >"$OUT/task"
flags=(--farsnap-pin=trial --farsnap-writable="$KEPT" --farsnap-writable-size=64MiB)
steps='srun -N1 -w worker-0 sh -e task && srun -N1 -w worker-1 sh -e task'
id=$(submit -N2 "${flags[@]}" "$steps && $(control || echo 'chmod 700 $AT/p/out &&') srun true && chmod 775 \$AT/p/out")
must within 90 in_state "$id" COMPLETED
found=$(job 'stat -c %a p/out' --pin trial)
[ "$found" = 775 ] || bug "the job's last act was chmod 775, and the next job finds $found"
held "the last chmod was kept"
