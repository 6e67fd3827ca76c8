#!/bin/bash
# One job makes a hard link to a file. Meanwhile another runs chmod on that file, and ends first. The control leaves the chmod out.
# Promise (writable.md): "Files keep their contents, holes, hard links".
# Cause: joinLinks makes the old name incidental, which isWanted in layer/receive.go now drops for any other chmod, so the new name is copied by itself.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
mkdir "$DATA/p" && echo old >"$DATA/p/table" && chown -R $ADA:$ADA "$DATA/p"
site
background job "ln p/table p/latest; $GATE" --pin trial
first=$!
at_gate
control || must job 'chmod -R g+w p' --pin trial
open_gate
must wait $first
found=$(job 'echo new >p/table; cat p/latest' --pin trial) || broken "the next job failed"
[ "$found" = new ] || bug "the link is parted: after a write to one name, the other has '$found'"
held "the names are still one file"
