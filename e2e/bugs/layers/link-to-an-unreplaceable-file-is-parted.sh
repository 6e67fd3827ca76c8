#!/bin/bash
# A job makes a hard link to its user's file, which lies in a directory of root's. The next job writes one name and reads the other.
# In the control that directory is the user's.
# Promise (writable.md): "Files keep their contents, holes, hard links".
# Cause: overwrite in layer/load.go fills the file in place, and neither uses nor notes writer.links.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
install -d -o $ADA -g $ADA "$DATA/work" "$DATA/shared"
control || chown 0 "$DATA/shared"
echo old >"$DATA/shared/table" && chown $ADA:$ADA "$DATA/shared/table"
site
must job 'ln shared/table work/table' --pin trial
must test "$KEPT/shared/table" -ef "$KEPT/work/table"
found=$(job 'echo new >work/table; cat shared/table' --pin trial) || broken "the next job failed"
[ "$found" = new ] || bug "DIR has one file with two names, and the next job has two files: after a write to one, the other has '$found'"
held "the names are still one file"
