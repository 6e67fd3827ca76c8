#!/bin/bash
# A job has removed another's directory that it may write but not list. The next job's copy finds DIR full, and its user runs `layers save --to`,
# as told. That succeeds, and every job is refused the new directory. In the control the removed directory may be listed.
# Promise (LAYER3, LAYER9): the next job starts with the changes, and without what was removed.
# Cause: addUnlisted in layer/save.go knew only this job's removals, and not those that it started with.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
install -d -o $ADA -g $ADA "$DATA/p"
install -d -o $BOB -m "$(control && echo 1777 || echo 1733)" "$DATA/p/inbox"
install -o $ADA /dev/null "$DATA/p/inbox/report"
site
disk "$OUT/home" 16M
KEPT=$OUT/home/kept
chmod 1777 "$OUT/home" && must fallocate -l 8M "$OUT/home/filler"
must job 'rm p/inbox/report; rmdir p/inbox' --pin trial
! job 'head -c 8M /dev/urandom >p/result' --pin trial 2>/dev/null || broken "DIR had room"
KEPT=$OUT/elsewhere
sleep 3
must ada farsnap layers save "$(ada farsnap layers --json | jq -r '.[0].id')" --to "$KEPT"
said=$(job 'ls p' --pin trial 2>&1) || bug "the next job is refused: $said"
held "the next job found $said"
