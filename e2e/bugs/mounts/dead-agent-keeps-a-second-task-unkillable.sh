#!/bin/bash
# Two tasks of an array share a node, and so a view. With the agent down, both wait to look up the same name. The second is cancelled,
# as at its time limit. It waits behind the first's lookup, beyond SIGKILL, and Slurm drains the node. Breaks SLURM9, SLURM11, MOUNT9.
. "$(dirname "$0")/../slurm/common.bash"
. "$(dirname "$0")/../lib.sh"
btrfs_source
echo data | tee "$DATA"/{first,config,other} >/dev/null
site
slurm $'PrologFlags=Alloc\nUnkillableStepTimeout=30'
on_exit "lab start worker-0"

echo config | tee "$OUT"/name-{1,2} >/dev/null
! control || echo other >"$OUT/name-2"
job=$(submit -w worker-0 --array=1-2 "cat $AT/first; i=\$SLURM_ARRAY_TASK_ID; echo \$\$ >pid-\$i; until [ -e go-\$i ]; do sleep 0.2; done; exec stat $AT/\$(cat name-\$i)") || broken "sbatch failed"
for i in 1 2; do within 60 test -s "$OUT/pid-$i" || broken "task $i didn't start"; done
lab kill worker-0
for i in 1 2; do
	touch "$OUT/go-$i"
	within 30 grep -q lookup_slow "/proc/$(cat "$OUT/pid-$i")/stack" || broken "task $i doesn't wait"
done
must ada scancel "${job}_2"
drained() { [ -n "$(as 0 sinfo -h -R)" ]; }
ended() { [ ! -e "/proc/$(cat "$OUT/pid-2")" ] || drained; }
within 90 ended || bug "the task's process is still there 90 s after scancel"
! drained || bug "the node was drained: $(as 0 sinfo -h -R -o '%N %E')"
held "scancel ended the task"
