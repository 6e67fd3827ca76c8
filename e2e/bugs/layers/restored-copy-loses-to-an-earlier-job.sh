#!/bin/bash
# DIR has `model`, a `cp -p` of `best`. A job overwrites it, and then puts the best back in the same way. Meanwhile another writes a
# worse one, and ends first. The control puts it back without -p.
# Promise (writable.md): of two jobs that change the same file, "the later to end wins".
# Cause: judgeFile in layer/changes.go notes no first block for a file that was copied in, so hasMoved is never true for one.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
install -d -o $ADA -g $ADA "$DATA/p"
site
must job 'echo best >p/best; cp -p p/best p/model' --pin trial
background job "echo trial >p/model; $GATE; cp $(control || echo -p) p/best p/model" --pin trial
first=$!
at_gate
must job 'echo worse >p/model' --pin trial
open_gate
must wait $first
found=$(job 'cat p/model' --pin trial) || broken "the next job failed"
[ "$found" = best ] || bug "the job that wrote and ended last left best, and the next job finds $found"
held "the later job's write was kept"
