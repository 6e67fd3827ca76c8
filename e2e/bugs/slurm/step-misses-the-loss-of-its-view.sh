#!/bin/bash
# While a Slurm step runs, the directory of its view is removed and made again from outside, so the kernel detaches the view. Unlike `run`,
# nothing watches for that. The step goes on in an empty tree, and completes. Breaks B1, TREE1, TREE2. In the control the directory stays.
. "$(dirname "$0")/common.bash"
. "$(dirname "$0")/../lib.sh"
btrfs_source
touch "$DATA"/shard-{1..3}
site
slurm

id=$(submit "ls $AT | wc -l; until [ -e $W/go ]; do sleep 0.1; done; ls $AT >names && wc -l <names") || broken "submit the job"
within 60 said "$id" '^3$' || broken "the job said: $(log "$id")"
control || { must rmdir "$AT" && must mkdir "$AT"; }
sleep 3
touch "$W/go"
within 60 over "$id" || broken "the job didn't end"
if ! in_state "$id" COMPLETED; then
	control && broken "the job failed: $(log "$id")"
	held "the job failed: $(log "$id")"
fi
got=$(log "$id" | xargs)
[ "$got" = "3 3" ] || bug "the job listed its top twice, counted '$got' files, and completed"
held "the job kept its tree"
