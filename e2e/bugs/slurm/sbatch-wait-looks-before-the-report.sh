#!/bin/bash
# Many jobs on a node lose their view while each one's `sbatch --wait` polls. One that looks between the cancel and the plug-in's report
# returns 0. It is a race, so a pass proves little. In the control the views go between two polls.
. "$(dirname "$0")/common.bash"
. "$(dirname "$0")/../lib.sh"
btrfs_source
site
CPUS=40 slurm
running() { [ "$(find "$OUT" -name "ready-$round-*" | wc -l)" = 40 ]; }

for round in {1..8}; do
	waiters=()
	sleep "$(control && echo 20 || echo "9.$((round + 1))")" & # sbatch looks after 2, 10 and 42 s.
	timer=$!
	for job in {1..40}; do
		background submit --wait -w worker-0 "touch $OUT/ready-$round-$job; sleep 200" >/dev/null
		waiters+=($!)
		sleep 0.01
	done
	within 60 running || broken "the jobs didn't start"
	wait $timer
	must rmdir "$AT" && must mkdir "$AT"
	passed=0
	for waiter in "${waiters[@]}"; do wait "$waiter" && passed=$((passed + 1)); done
	[ $passed = 0 ] || bug "in round $round, sbatch --wait returned 0 for $passed of 40 cancelled jobs"
done
held "each sbatch --wait failed"
