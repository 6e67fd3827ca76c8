#!/bin/bash
# One job removes a directory of the snapshot. Meanwhile another runs chmod -R, and ends first. In the control it writes the files instead.
# Promise (writable.md): of two jobs that change a file "the later to end wins", and the next job starts "without the ones that were removed".
# Cause: a Restyled file is copied as incidental, so apply in layer/receive.go leaves no mark, and clear takes it for another job's new file.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
mkdir -p "$DATA/p/out"
echo old | tee "$DATA/p/out/part1" >"$DATA/p/out/part2"
chown -R $ADA:$ADA "$DATA/p"
site
background job "rm -r p/out; mkdir p/out; echo new >p/out/part1; $GATE" --pin trial
first=$!
at_gate
must job "$(control && echo 'echo more | tee -a p/out/*' || echo 'chmod -R g+w p')" --pin trial
open_gate
must wait $first
found=$(job 'grep -r . p/out | sort' --pin trial | xargs)
[ "$found" = p/out/part1:new ] || bug "the later job removed the old parts, and the next job finds: $found"
held "the removed file stays away"
