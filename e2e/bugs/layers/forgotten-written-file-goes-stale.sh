#!/bin/bash
# A job reads what it has written. Here it appends to a file of the snapshot, and the kernel then forgets the unused names
# of the layer and of the view: remounts stand in for short memory. In the control it forgets nothing.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
mkdir -p "$DATA/p/logs"
echo 1 >"$DATA/p/logs/f"
chown -R $ADA:$ADA "$DATA/p"
site
background job "echo 2 >>p/logs/f; $GATE; cat p/logs/f p/logs/f p/logs/f" >"$W/said" 2>&1
running=$!
at_gate
control || { forget overlay noatime && forget fuse ro; }
open_gate
wait $running || bug "the job failed: $(tail -n 1 "$W/said")"
held "the job read its file"
