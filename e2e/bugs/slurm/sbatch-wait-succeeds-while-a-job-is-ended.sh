#!/bin/bash
# A batch job loses its view and is cancelled, but its script catches SIGTERM and goes on for a while. `sbatch --wait` looks meanwhile, and returns 0.
# Breaks TREE1. In the control the script dies at the signal.
. "$(dirname "$0")/common.bash"
. "$(dirname "$0")/../lib.sh"
btrfs_source
touch "$DATA"/shard-{1..3}
site
slurm $'PrologFlags=Alloc\nKillWait=30'

background submit --wait "$(control || echo "trap '' TERM;") touch $OUT/ready; sleep 25; ls $AT | wc -l" >/dev/null
sbatch=$!
within 60 test -e "$OUT/ready" || broken "the job didn't start"
must rmdir "$AT" && must mkdir "$AT"
wait $sbatch && bug "sbatch --wait returned 0 for a job that is $(state 1)"
held "sbatch --wait failed"
