#!/bin/bash
# Two heterogeneous jobs each have a step in their second component, which ends. An audit then finds a file wrong.
# The job whose step has read it must fail, and the other must not.
. "$(dirname "$0")/../slurm/common.bash"
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
mkdir "$DATA/a"
echo 1 | tee "$DATA"/a/{edited,right} >/dev/null
AT=$W/at OUT=$W/out
mkdir "$W/bin" && mkdir -m 1777 "$OUT" && must cp "$FARSNAP" "$W/bin/farsnap"
command_up 24h --workers 2
must shows a/edited 1 # A cold read would fail the check at the open.
echo 2 >"$DATA/a/edited"
omit
slurm
cat >"$OUT/script" <<-'END'
	#!/bin/sh
	#SBATCH -w worker-0
	#SBATCH hetjob
	#SBATCH -w worker-1
	srun --het-group=1 cat "$AT/a/$1" && touch "$1"
	until [ -e go ]; do sleep 0.2; done
END
job() { ada sbatch --parsable --output=%A.log script "$1"; }
right=$(job right) && wrong=$(job edited) || broken "sbatch failed"
must within 90 test -e "$OUT/right" -a -e "$OUT/edited"
must on source verify --listing >/dev/null
noted() { as 0 scontrol show job "$wrong" | grep -q farsnap:failed-read; }
within 70 noted || bug "the job that read the old file wasn't told"
touch "$OUT/go"
must within 60 over "$right"
must within 60 over "$wrong"
in_state "$right" COMPLETED || bug "the job that read a right file is $(state "$right")"
! in_state "$wrong" COMPLETED || bug "the job that read the old file is COMPLETED"
held "the job that read the old file is $(state "$wrong")"
