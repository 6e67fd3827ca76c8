#!/bin/bash
# A name or path that can't be right is refused at submission (SLURM5). A pin named slurm/run-1 can never exist, and no tree has a path ../data.
# sbatch takes both. The first job waits its turn, and fails at its start. The control gives a name with a space, and that path as a subtree.
. "$(dirname "$0")/common.bash"
. "$(dirname "$0")/../lib.sh"
btrfs_source 300M
mkdir "$DATA/data"
site
slurm
flags=(--farsnap-pin=slurm/run-1 --farsnap-warm=../data)
! control || flags=('--farsnap-pin=run 1' --farsnap-subtree=../data)
taken=
for flag in "${flags[@]}"; do
	! submit --begin=now+1000 "$flag" true >/dev/null 2>&1 || taken+=" $flag"
done
submit true >/dev/null || broken "sbatch takes no job at all"
[ -z "$taken" ] || bug "sbatch accepted$taken"
held "both were refused"
