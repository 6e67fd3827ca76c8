#!/bin/bash
# An array comes from a login node without the plug-in. Its last task is requeued once Slurm has forgotten the others, as it does after
# MinJobAge. It fails for want of a note that nobody has removed. Breaks SLURM4. In the control Slurm remembers the other task.
. "$(dirname "$0")/common.bash"
. "$(dirname "$0")/../lib.sh"
btrfs_source
echo v1 >"$DATA/version"
site
CRED_EXPIRE=5 slurm $'PrologFlags=Alloc\nMinJobAge='"$(control && echo 300 || echo 10)"
mkdir "$W/login" && must cp "$W/slurm/worker-0/slurm.conf" "$W/login"
printf '#!/bin/sh\n%s\n' "cat $AT/version; sleep 5; [ \$SLURM_ARRAY_TASK_ID != 1 ] || sleep 600" >"$W/script"
array=$(ada env SLURM_CONF="$W/login/slurm.conf" sbatch --parsable --hold --array=0-1 --output=%a.log --open-mode=append "$W/script") || broken "the job was refused"
for task in 0 1; do
	must as 0 scontrol release "${array}_$task"
	within 60 said $task v1 || broken "task $task didn't start"
done
alone() { [ "$(as 0 squeue -h --array --states=all | wc -l)" = 1 ]; }
control || within 200 alone || broken "Slurm remembers the other task"

echo v2 >"$DATA/version" && must snap >/dev/null
must as 0 scontrol requeue "${array}_1"
must as 0 scontrol update "JobId=${array}_1" StartTime=now+15 # past the old credential
ran_again() { [ "$(log 1 | grep -cE '^(v[12]|farsnap: )')" -ge 2 ]; }
within 120 ran_again || broken "the task didn't start again"
[ "$(log 1 | grep -c '^v1')" = 2 ] || bug "after its requeue the task said: $(log 1 | tail -1)"
held "the task kept its tree"
