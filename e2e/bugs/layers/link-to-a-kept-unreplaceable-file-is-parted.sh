#!/bin/bash
# One job writes a file of root's, in a directory of root's. The next makes a hard link to it. In the control one job does both.
# Promise (writable.md): "Files keep their contents, holes, hard links".
# Cause: such a file gets a new time in each job, so hasOther in layer/receive.go takes its kept copy for another file, and only the new name is copied.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
install -d -o $ADA -g $ADA "$DATA/work"
mkdir "$DATA/shared" && install -m 666 /dev/null "$DATA/shared/table"
site
must job "echo old >shared/table; $(! control || echo 'ln shared/table work/table')" --pin trial
sleep 1.1
control || must job 'ln shared/table work/table' --pin trial
found=$(job 'echo new >work/table; cat shared/table' --pin trial) || broken "the next job failed"
[ "$found" = new ] || bug "the link is parted: after a write to one name, the other has '$found'"
held "the names are still one file"
