#!/bin/bash
# A file of the snapshot is dated 1601, as Windows does for no time. A job only opens it for writing, and another writes it and ends first.
# The control dates it 1971.
# Promise (writable.md): "A file that a job only opened for writing is no change".
# Cause: the copy-up clamps the time to ext4's years 1901 to 2446, and isCopyOf in layer/lower.go takes that for a write.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
install -o $ADA -g $ADA /dev/stdin "$DATA/table" <<<old
must touch -d "$(control && echo 1971 || echo 1601)-01-01" "$DATA/table"
site
background job ": <>table; $GATE" --pin trial
first=$!
at_gate
must job 'echo new >table' --pin trial
open_gate
must wait $first
[ "$(cat "$KEPT/table")" = new ] || bug "a job that wrote nothing has put the snapshot's contents back"
held "the write was kept"
