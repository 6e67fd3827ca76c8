#!/bin/bash
# A Slurm job's step on another node reads a file that the program left out, and ends. An audit finds that while the job runs,
# so the job mustn't complete. In the control the step runs on the script's node, and shares its view.
. "$(dirname "$0")/../slurm/common.bash"
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
mkdir "$DATA/a"
echo 1 >"$DATA/a/edited"
AT=$W/at OUT=$W/out
mkdir "$W/bin" && mkdir -m 1777 "$OUT" && must cp "$FARSNAP" "$W/bin/farsnap"
command_up 24h --workers 2
must shows a/edited 1 # A cold read would fail the check at the open.
echo 2 >"$DATA/a/edited"
omit
slurm
id=$(submit -N2 "srun -N1 -n1 -w worker-$(control && echo 0 || echo 1) cat \$AT/a/edited >got; touch ready; until [ -e go ]; do sleep 0.2; done") || broken "sbatch failed"
must within 60 test -e "$OUT/ready"
[ "$(cat "$OUT/got")" = 1 ] || broken "the step got: $(cat "$OUT/got")"
must on source verify --listing >/dev/null
must within 70 complains 'lacks changes\|lacks a change' worker-0
sleep 2 # for the agent to act on that
touch "$OUT/go"
must within 60 over "$id"
! in_state "$id" COMPLETED || bug "the job read the old file, ran past the finding, and is COMPLETED"
held "the job is $(state "$id")"
