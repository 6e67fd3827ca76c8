#!/bin/bash
# In one step, each of two nodes writes a draft in a directory. In the next, the other node writes a result in that directory's place.
# In the control each node replaces its own directory.
# Promise (writable.md): "Of two nodes that write one file, the later write wins".
# Cause: isWanted in layer/receive.go sends an Own file again at the job's end, and inherited in history.go compares that end with the other node's step.
. "$(dirname "$0")/slurm.bash"
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
install -d -o $ADA -g $ADA "$DATA/p"
site
slurm
echo "d=\$AT/p/out\$(($(control || echo 1 -) SLURM_PROCID)); mkdir \$d; echo draft >\$d/part" >"$OUT/first"
echo 'cd $AT/p; rm -rf out${SLURM_PROCID:?}; echo final >out$SLURM_PROCID' >"$OUT/second"
id=$(submit -N2 --farsnap-pin=trial --farsnap-writable="$KEPT" --farsnap-writable-size=64MiB 'srun sh -e first && srun sh -e second && sleep 2')
must within 90 in_state "$id" COMPLETED
found=$(job 'grep -r . p | sort' --pin trial | xargs)
[ "$found" = "p/out0:final p/out1:final" ] || bug "the job is COMPLETED, and of its two results the next job finds: $found"
held "both later writes were kept"
