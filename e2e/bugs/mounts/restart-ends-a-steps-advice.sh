#!/bin/bash
# The agent restarts, as in an upgrade, while a Slurm job runs. When the link is cut later, the job waits and is never told why. Breaks SLURM7.
. "$(dirname "$0")/../slurm/common.bash"
. "$(dirname "$0")/../lib.sh"
btrfs_source
head -c 100K /dev/urandom >"$DATA/cold"
site
slurm

job=$(submit -w worker-0 "echo started; until [ -e go ]; do sleep 0.2; done; echo reading; cat $AT/cold >/dev/null") || broken "sbatch failed"
within 60 said "$job" started || broken "the job didn't start"
control || { lab kill worker-0 && must lab start worker-0; }
must lab link cut >/dev/null
touch "$OUT/go"
within 30 said "$job" reading || broken "the job didn't go on"
within 45 said "$job" "is waiting" || bug "the job has waited for 45 s without a word"
held "the job was told why it waits"
