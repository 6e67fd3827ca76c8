#!/bin/bash
# Outside a job, its --at directory is empty and no mount point, so a cleaner or another job's script can remove it and make it again.
# The kernel then detaches the view. The job goes on without an error or a word: its tree is empty, and its files "don't exist".
# Breaks B1, TREE1, TREE2, MOUNT2.
. "$(dirname "$0")/../lib.sh"
btrfs_source
touch "$DATA"/shard-{1..3}
up --source "btrfs:$DATA" --workers 1 --catalogs 1

job="ls $W/at | wc -l; until [ -e $W/go ]; do sleep 0.1; done; ls $W/at >$W/names && wc -l <$W/names"
background on worker-0 run --at "$W/at" -- sh -c "$job" >"$W/read" 2>"$W/said"
reader=$!
within 60 test -s "$W/read" || broken "the job didn't start"
# A refusal is a right answer too.
control || rmdir "$W/at"
mkdir -p "$W/at"
sleep 5
touch "$W/go"
wait $reader || held "the job failed: $(cat "$W/said")"
got=$(xargs <"$W/read")
[ "$got" = "3 3" ] || bug "the job listed its top twice, counted '$got' files, and ended with status 0"
held "the job kept its tree"
