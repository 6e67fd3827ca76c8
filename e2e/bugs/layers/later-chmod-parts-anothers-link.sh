#!/bin/bash
# One job runs chmod on a kept file. Meanwhile another makes a hard link to it, and ends first. The control leaves the chmod out.
# Promise (writable.md): "Files keep their contents, holes, hard links".
# Cause: a link leaves no mark on the old name, so isWanted in layer/receive.go has the chmod replace that file instead of restyling it.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
install -d -o $ADA -g $ADA "$DATA/p"
site
must job 'echo old >p/table' --pin trial
background job "$(control || echo 'chmod -R g+w p;') $GATE" --pin trial
first=$!
at_gate
must job 'ln p/table p/latest' --pin trial
open_gate
must wait $first
found=$(job 'echo new >p/table; cat p/latest' --pin trial) || broken "the next job failed"
[ "$found" = new ] || bug "the link is parted: after a write to one name, the other has '$found'"
held "the names are still one file"
