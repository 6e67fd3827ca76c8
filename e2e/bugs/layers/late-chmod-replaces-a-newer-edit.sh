#!/bin/bash
# A job runs chmod -R over a kept file, and its copy fails. The user then edits that file in DIR, and runs `layers save`.
# In the control the job writes the file instead.
# Promise (writable.md): "A late copy never replaces a newer result", and "a chmod takes nothing of another's contents".
# Cause: a Restyled file is incidental, for which isWanted in layer/receive.go returns before it asks hasNewer, and apply copies its old contents.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
install -d -o $ADA -g $ADA "$DATA/p"
site
must job 'echo draft >p/paper' --pin trial
background job "$(control && echo 'echo more >>p/paper' || echo 'chmod -R g+w p'); $GATE" --pin trial
first=$!
at_gate
must chmod 0 "$KEPT" # as if its file server were away
open_gate
! wait $first || broken "the copy didn't fail"
must chmod 700 "$KEPT"
sleep 1
must ada sh -c "echo final >$KEPT/p/paper"
ada farsnap layers save "$(ada farsnap layers --json | jq -r '.[0].id')"
status=$?
[ "$(cat "$KEPT/p/paper")" = final ] || bug "layers save gave $status, and replaced the newer file with: $(xargs <"$KEPT/p/paper")"
held "the newer file stays"
