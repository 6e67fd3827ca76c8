#!/bin/bash
# A Slurm job's changes are kept in DIR. Here its script removes the snapshot's old results, and then a step writes new
# ones, one on each of two nodes. The task on the script's node ends last. In the control the script removes nothing.
. "$(dirname "$0")/slurm.bash"
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
mkdir -p "$DATA/p/out"
echo old | tee "$DATA/p/out/rank0" >"$DATA/p/out/rank1"
chown -R $ADA:$ADA "$DATA/p"
site
slurm
cat >"$OUT/task" <<-'END'
	echo new >"$AT/p/out/rank$SLURM_PROCID"
	[ "$SLURM_PROCID" = 1 ] || sleep 4
END
flags=(--farsnap-pin=trial --farsnap-writable="$KEPT" --farsnap-writable-size=64MiB)
id=$(submit -N2 "${flags[@]}" "$(control || echo 'rm $AT/p/out/rank* &&') srun sh -e \$OUT/task")
within 60 over "$id" || broken "the job didn't end"
in_state "$id" COMPLETED || { ! no_layers && held "the job failed, and its layer stays"; } || broken "the job is $(state "$id"): $(log "$id")"
found=$(job 'grep -r . p/out | sort' --pin trial | xargs)
[ "$found" = "p/out/rank0:new p/out/rank1:new" ] || bug "the job is COMPLETED, and of its two results the next job finds: $found"
held "both results were kept"
