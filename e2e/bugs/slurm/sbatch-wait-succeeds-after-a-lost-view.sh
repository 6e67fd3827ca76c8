#!/bin/bash
# The directory of a batch job's view is removed and made again from outside. Its script at once lists the empty tree, and exits with 0 before
# the watcher looks. The job is cancelled, but `sbatch --wait` returns 0 and says nothing. Breaks TREE1. In the control the directory stays.
. "$(dirname "$0")/common.bash"
. "$(dirname "$0")/../lib.sh"
btrfs_source
touch "$DATA"/shard-{1..3}
site
slurm

for i in {1..5}; do # The watcher may happen to look in between.
	background submit --wait "touch $OUT/ready-$i; until [ -e $W/go-$i ]; do sleep 0.01; done; ls $AT | wc -l >$OUT/count-$i"
	sbatch=$!
	within 60 test -e "$OUT/ready-$i" || broken "the job didn't start"
	control || { must rmdir "$AT" && must mkdir "$AT"; }
	touch "$W/go-$i"
	if wait "$sbatch"; then
		[ "$(cat "$OUT/count-$i")" = 3 ] || bug "the job counted $(cat "$OUT/count-$i") of 3 files, and sbatch --wait returned 0"
	elif control; then
		broken "the job failed"
	fi
done
held "sbatch --wait returned 0 only with the whole tree"
