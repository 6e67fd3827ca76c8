#!/bin/bash
# One job removes a kept directory and makes a private one of that name. Meanwhile another removes it, and ends first.
# In the control the new directory is made under another name and renamed.
# Promise (writable.md): of two jobs that change a path, "the later to end wins".
# Cause: ext4 gives the new directory the old inode number, so judgeDir in layer/changes.go sees only a chmod, which now yields to a removal.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
install -d -o $ADA -g $ADA "$DATA/p"
site
must job 'mkdir p/out' --pin trial
background job "cd p; $(control && echo 'mkdir -m 700 new; rmdir out; mv new out' || echo 'rmdir out; mkdir -m 700 out'); $GATE" --pin trial
first=$!
at_gate
must job 'rmdir p/out' --pin trial
open_gate
must wait $first
found=$(job 'ls p' --pin trial) || broken "the next job failed"
[ "$found" = out ] || bug "the later job made p/out, and the next job doesn't find it"
held "the later job's directory was kept"
