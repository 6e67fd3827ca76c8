#!/bin/bash
# An array and a heterogeneous job come from a login node without the plug-in, and are requeued after a newer snapshot. One task's
# AdminComment has been replaced. Each must keep its tree, and an operator's comment must stay. Tests SLURM4. The control takes no snapshot.
. "$(dirname "$0")/common.bash"
. "$(dirname "$0")/../lib.sh"
btrfs_source
echo v1 >"$DATA/version"
site
CRED_EXPIRE=5 slurm
mkdir "$W/login" && must cp "$W/slurm/worker-0/slurm.conf" "$W/login"
printf '#!/bin/sh\n%s\n' "cat $AT/version >>$OUT/read; sleep 200" >"$W/script"
unseen() { ada env SLURM_CONF="$W/login/slurm.conf" sbatch --parsable "$@" "$W/script"; }
have_read() { [ "$(grep -cs v "$OUT/read")" = "$1" ]; }

array=$(unseen --hold --array=0-2) && mixed=$(unseen -w worker-0 : -w worker-1) || broken "a job was refused"
must as 0 scontrol update "JobId=$array" "AdminComment=grant 17"
must as 0 scontrol release "$array"
within 60 have_read 4 || broken "the jobs didn't start"
comment=$(as 0 squeue -h -j "${array}_0" --Format=admin_comment:)
[[ $comment = "grant 17"* ]] || bug "the comment is now \"$comment\""
control || { echo v2 >"$DATA/version" && must snap >/dev/null; }
must as 0 scontrol update "JobId=${array}_2" AdminComment=replaced
must as 0 scontrol requeue "$array,$mixed"
within 120 have_read 8 || bug "not all ran again: $(cat "$OUT"/slurm-*.out)"
! grep -q v2 "$OUT/read" || bug "a requeued job got a second tree"
held "all kept their trees"
