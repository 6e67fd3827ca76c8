#!/bin/bash
# A job reads an evacuated file that ends in a hole, as one does that `truncate` has grown. Read-ahead asks for its last block,
# which evacuation rightly left out. `status` then says that the pin's reads fail, and that the job must be restarted, though none fails.
# Breaks true-status and OPS1. In the control the file ends at a block's boundary.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source
echo header >"$DATA/image"
if control; then must truncate -s 1M "$DATA/image"; else must truncate -s 1MB "$DATA/image"; fi
must cp "$DATA/image" "$W/truth"
fill "$DATA/other" 20 64K
up --source "btrfs:$DATA" --catalogs 1 --stores 2 --workers 1 --hold-budget 100KB --rtt 2ms
must view job 0 --pin job
echo new >"$DATA/image"
fill "$DATA/other" 20 64K
must snap >/dev/null
within 90 released 1 || broken "the pin wasn't evacuated"

must timeout -s KILL 60 cmp "$W/job/image" "$W/truth"
reported() { on catalog-0 status --json | jq -r '.problems[].what' | grep 'no store has' >"$W/said"; }
! within 20 reported || bug "the file read right, and status says: $(cat "$W/said")"
held "status reports no loss"
