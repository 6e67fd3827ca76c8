#!/bin/bash
# The directory of a step's view is removed and made again from outside. Its task at once lists the empty tree, and exits with 0 before the
# watcher looks. The job is cancelled, but `srun` returns 0. Breaks TREE1. In the control the directory stays.
. "$(dirname "$0")/common.bash"
. "$(dirname "$0")/../lib.sh"
btrfs_source
touch "$DATA"/shard-{1..3}
site
slurm

for i in {1..10}; do # The watcher may happen to look in between.
	background ada srun bash -c "touch $OUT/ready-$i; until [ -e $W/go-$i ]; do sleep 0.01; done; ls $AT | wc -l >$OUT/count-$i"
	srun=$!
	within 60 test -e "$OUT/ready-$i" || broken "the step didn't start"
	control || { must rmdir "$AT" && must mkdir "$AT"; }
	touch "$W/go-$i"
	if wait "$srun"; then
		[ "$(cat "$OUT/count-$i")" = 3 ] || bug "the task counted $(cat "$OUT/count-$i") of 3 files, and srun returned 0"
	elif control; then
		broken "the step failed"
	fi
done
held "srun returned 0 only with the whole tree"
