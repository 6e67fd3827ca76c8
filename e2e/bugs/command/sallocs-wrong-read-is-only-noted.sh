#!/bin/bash
# A step under `salloc` reads a file that the program left out, and ends. An audit finds that while the allocation lasts, so the job mustn't complete.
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
LIMIT=400 background ada salloc --quiet sh -c 'srun cat "$AT/a/edited" >got && echo "$SLURM_JOB_ID" >id; until [ -e go ]; do sleep 0.2; done'
must within 90 test -s "$OUT/id"
id=$(cat "$OUT/id")
must on source verify --listing >/dev/null
noted() { as 0 scontrol show job "$id" | grep -q farsnap:failed-read; }
must within 70 noted
touch "$OUT/go"
must within 60 over "$id"
! in_state "$id" COMPLETED || bug "the job read the old file, ran past the finding, and is COMPLETED"
held "the job is $(state "$id")"
