#!/bin/bash
# A job removes another's directory that it may write but not list, and its copy finds DIR full. Its user makes room and runs `layers save`, as told.
# That succeeds, and every later job is refused DIR, with a remedy that can't be followed. In the control the directory may be listed.
# Promise (LAYER3): the next job starts with the changes, and without what was removed.
# Cause: sendUnlisted in layer/save.go asks the view, which a failed copy has released. The names that the first copy found are kept nowhere.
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
! job 'rm p/inbox/report; rmdir p/inbox; head -c 8M /dev/urandom >p/result' --pin trial 2>/dev/null || broken "DIR had room"
rm "$OUT/home/filler"
sleep 3
must ada farsnap layers save "$(ada farsnap layers --json | jq -r '.[0].id')"
said=$(job 'ls p' --pin trial 2>&1) || bug "the next job is refused: $said"
held "the next job found $said"
