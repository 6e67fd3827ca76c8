#!/bin/bash
# A step replaces the snapshot's old results, one on each of two nodes. The script then opens them to its group, with chmod -R.
# The control leaves that out.
. "$(dirname "$0")/slurm.bash"
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
mkdir -p "$DATA/p/out"
echo old | tee "$DATA/p/out/rank0" >"$DATA/p/out/rank1"
chown -R $ADA:$ADA "$DATA/p"
site
slurm
echo 'echo new >"$AT/p/out/rank$SLURM_PROCID"' >"$OUT/task"
flags=(--farsnap-pin=trial --farsnap-writable="$KEPT" --farsnap-writable-size=64MiB)
id=$(submit -N2 "${flags[@]}" "srun sh -e \$OUT/task $(control || echo '&& chmod -R g+w $AT/p/out')")
within 60 over "$id" || broken "the job didn't end"
in_state "$id" COMPLETED || { ! no_layers && held "the job failed, and its layer stays"; } || broken "the job is $(state "$id"): $(log "$id")"
found=$(job 'grep -r . p/out | sort' --pin trial | xargs)
[ "$found" = "p/out/rank0:new p/out/rank1:new" ] || bug "the job is COMPLETED, and of its two results the next job finds: $found"
held "both results were kept"
