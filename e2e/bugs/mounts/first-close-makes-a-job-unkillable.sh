#!/bin/bash
# A Slurm job has one file of its view open, and has closed none yet, as with `tar xf` or one large data set. The agent then stops or crashes.
# The job can't be killed, even by SIGKILL, so after `scancel` Slurm drains the node. Breaks SLURM9, SLURM11, MOUNT9.
. "$(dirname "$0")/../slurm/common.bash"
. "$(dirname "$0")/../lib.sh"
btrfs_source
echo data | tee "$DATA/shard" "$DATA/other" >/dev/null
site
slurm $'PrologFlags=Alloc\nUnkillableStepTimeout=30'
on_exit "lab start worker-0"

first=:
! control || first="cat $AT/other"
job=$(submit -w worker-0 "$first; exec 3<$AT/shard; echo \$\$ >pid; echo started; exec sleep 600") || broken "sbatch failed"
within 60 said "$job" started || broken "the job didn't start"
lab kill worker-0
must ada scancel "$job"
ended() { over "$job" || [ -n "$(as 0 sinfo -h -R)" ]; }
within 90 ended || bug "the job is $(state "$job") 90 s after scancel"
sleep 2
[ -z "$(as 0 sinfo -h -R)" ] || bug "the node was drained: $(as 0 sinfo -h -R -o '%N %E')"
! grep -qs fuse "/proc/$(cat "$OUT/pid")/stack" || bug "the job's process outlived SIGKILL, in $(grep -o 'fuse_[a-z]*' "/proc/$(cat "$OUT/pid")/stack" | xargs)"
held "scancel ended the job"
