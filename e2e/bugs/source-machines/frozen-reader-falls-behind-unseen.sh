#!/bin/bash
# `status` names each problem, and is true of all source machines (TEAM9, docs/failures.md). The disk of a reader's source.dir
# is frozen, so it gets no new snapshot, and couldn't serve the head if the taker died. In the control that disk is full.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source/common.bash"
copies_source
fill "$DATA/file" && publish 1001
small_up --source "directory:$COPIES/*" --readers 1 --interval 2s
own_disk reader-0 100M
dir=$LAB/data/reader-0
must within 30 all_have 1
on_exit "fsfreeze -u $dir"
if control; then
	{ cat /dev/zero >"$dir/filler"; sync -f "$dir"; for i in {1..5000}; do fill "$dir/filler$i" 1K || break; done; } 2>/dev/null
else
	must fsfreeze -f "$dir"
fi
fill "$DATA/file" && publish 1002
must within 30 head_is 2
named() { [[ $(problems) == *machine* ]]; }
within 120 named || bug "after 120 s: $(on source status | grep -E '^(Health|Machine)' | xargs)"
held "status named the reader"
