#!/bin/bash
# A job changes a file of its DIR. Meanwhile its user edits DIR's copy, which keeps its size and time. The save must not replace that edit
# and succeed. In the control the edit changes the time.
# Cause: a save knows a file of DIR by its size, time and owner (layer/edits.go), since a move changes its inode and ctime.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
must install -d -o $ADA "$DATA/p"
site
must job 'printf one >p/f'
background job "printf job >p/f; $GATE" 2>"$W/said"
running=$!
at_gate
must ada sh -ec "touch -r $KEPT/p/f time; printf ada 1<>$KEPT/p/f; $(control || echo "touch -r time $KEPT/p/f")"
open_gate
wait $running
status=$?
[ "$(cat "$KEPT/p/f")" = ada ] || bug "the job ended with $status, and its save has replaced the edit"
held "the edit is still there, and the job ended with $status"
