#!/bin/bash
# Two Slurm jobs each have a step on another node, which ends. That node's agent restarts, and an audit finds a file wrong.
# Only the job whose step has read it may fail, and neither step's view may outlast its job.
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
job() { submit -N2 "srun -N1 -n1 -w worker-1 cat \$AT/a/$1 >/dev/null && touch $1; until [ -e go ]; do sleep 0.2; done"; }
right=$(job right) && wrong=$(job edited) || broken "sbatch failed"
must within 60 test -e "$OUT/right" -a -e "$OUT/edited"
lab kill worker-1
must lab start worker-1
must on source verify --listing >/dev/null
noted() { as 0 scontrol show job "$wrong" | grep -q farsnap:failed-read; }
within 70 noted || bug "the job that read the old file wasn't told"
touch "$OUT/go"
must within 60 over "$right"
must within 60 over "$wrong"
in_state "$right" COMPLETED || bug "the job that read a right file is $(state "$right")"
! in_state "$wrong" COMPLETED || bug "the job that read the old file is COMPLETED"
viewless() { [ -z "$(ls "$LAB/data/worker-1/views")" ]; }
within 30 viewless || bug "a view outlasts its job: $(ls "$LAB/data/worker-1/views")"
held "only the job that read the old file failed"
