#!/bin/bash
# A heterogeneous job comes from a login node without the plug-in, and each component has an operator's AdminComment. At the job's
# start, the first one's replaces the others'. In the control the job is submitted with the plug-in.
. "$(dirname "$0")/common.bash"
. "$(dirname "$0")/../lib.sh"
btrfs_source
site
slurm
mkdir "$W/login" && must cp "$W/slurm/worker-0/slurm.conf" "$W/login"
control && must cp "$W/slurm/worker-0/plugstack.conf" "$W/login"
printf '#!/bin/sh\n%s\n' "touch $OUT/ready; sleep 200" >"$W/script"
job=$(ada env SLURM_CONF="$W/login/slurm.conf" sbatch --parsable --hold -w worker-0 : -w worker-1 "$W/script") || broken "the job was refused"
must as 0 scontrol update "JobId=$job+0" "AdminComment=grant 17"
must as 0 scontrol update "JobId=$job+1" "AdminComment=grant 18"
comments() { as 0 squeue -h --sort=i --Format=admin_comment: | paste -sd'|'; }
[ "$(comments)" = "grant 17|grant 18" ] || broken "the comments are $(comments)"
must as 0 scontrol release "$job"
within 60 test -e "$OUT/ready" || broken "the job didn't start"
[[ $(comments) = "grant 17"*"|grant 18"* ]] || bug "the comments are now $(comments)"
held "the comments are $(comments)"
