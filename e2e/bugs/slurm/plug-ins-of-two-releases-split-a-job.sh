#!/bin/bash
# The plug-in is put on the nodes one after another, as the changelog's step 3 says. A job that starts on a node with d25255d's and goes on
# to one with the new plug-in is taken for an earlier job with its id: its pin is ended, and it gets a newer tree. Breaks SLURM1, SLURM2, TREE3, UP1.
. "$(dirname "$0")/common.bash"
. "$(dirname "$0")/../lib.sh"
btrfs_source
echo v1 >"$DATA/version"
site
slurm
# Slurm loads the plug-in afresh for each step. The login node and worker-1 have the new one, and worker-0 is next.
must cp -r "$W/slurm/worker-0" "$W/slurm/login"
if ! control; then
	{ mkdir "$W/old" && git archive d25255d deploy/slurm | tar -x -C "$W/old" && make -s -C "$W/old/deploy/slurm" "OUT=$W/slurm/old.so"; } || broken "build d25255d's plug-in"
	must sed -i 's/farsnap\.so/old.so/' "$W/slurm/worker-0/plugstack.conf"
fi

script="echo script \$(cat $AT/version); until [ -e go ]; do sleep 0.1; done; echo step \$(SLURM_CONF=$W/slurm/worker-0/slurm.conf srun -N1 -w worker-1 cat $AT/version 2>&1)"
job=$(ada env "SLURM_CONF=$W/slurm/login/slurm.conf" sbatch --parsable --output=%A.log --nodes=2 --wrap "$script") || broken "submit the job"
within 60 said "$job" "script v1" || broken "the job didn't start: $(log "$job")"
echo v2 >"$DATA/version" && must snap >/dev/null
touch "$OUT/go"
within 90 over "$job" || broken "the job didn't end"
said "$job" "step v1" || bug "one job should have read v1 on both nodes, and said: $(log "$job" | xargs -d '\n')"
held "the job read v1 on both nodes"
