#!/bin/bash
# An operator has put a note in a job's AdminComment, and the job loses its view. The watcher's mark takes the note's place.
# Breaks the promise of docs/slurm.md that the comment gains the mark. In the control the operator cancels the job.
. "$(dirname "$0")/common.bash"
. "$(dirname "$0")/../lib.sh"
btrfs_source
touch "$DATA/shard"
site
slurm

job=$(submit "echo started; sleep 100") || broken "the job was refused"
within 60 said "$job" started || broken "the job didn't start"
must as 0 scontrol update "JobId=$job" AdminComment=grant-17
if control; then must as 0 scancel "$job"; else must rmdir "$AT" && must mkdir "$AT"; fi
within 30 in_state "$job" "$(control && echo CANCELLED || echo FAILED)" || broken "the job didn't end"
comment=$(as 0 squeue -h --states=all -j "$job" --Format=admin_comment:)
[[ $comment = *grant-17* ]] || bug "the comment was \"grant-17\", and is now \"$comment\""
held "the operator's note stayed"
