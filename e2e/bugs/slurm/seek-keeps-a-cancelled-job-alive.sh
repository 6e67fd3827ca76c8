#!/bin/bash
# Two tasks of an array have a large file open, and seek to its end while the agent is dead. The second can't be cancelled or killed.
# Breaks MOUNT9, and the promise of docs/slurm.md that `scancel` still works. In the control the site has no read timeout.
. "$(dirname "$0")/common.bash"
. "$(dirname "$0")/../lib.sh"
btrfs_source
head -c 8M /dev/urandom >"$DATA/shard"
site
! control || ATTACH="--read-timeout 0"
slurm
cat >"$OUT/footer.py" <<'PYTHON'
import os, sys, time
task, shard = os.environ["SLURM_ARRAY_TASK_ID"], open(sys.argv[1], "rb")
print("opened", task, flush=True)
while not os.path.exists("go-" + task):
    time.sleep(0.1)
print("seeking", task, flush=True)
shard.seek(-22, os.SEEK_END)
shard.read(22)
PYTHON

job=$(submit --array 1-2 -w worker-0 "exec python3 footer.py $AT/shard") || broken "the job was refused"
for task in 1 2; do must within 60 said "$job" "opened $task"; done
must lab kill worker-0
on_exit 'lab start worker-0'
for task in 1 2; do touch "$OUT/go-$task" && must within 30 said "$job" "seeking $task" && sleep 1; done
must ada scancel "${job}_2"
within 30 over "${job}_2" || bug "30 s after scancel the task is $(state "${job}_2"); the two sleep in: $(ps -C python3 -o wchan:40= | xargs)"
held "the task ended"
