#!/bin/bash
# A file of the snapshot is dated 1601, as Windows does for no time. A job opens it for writing, writes nothing, and finds it dated 1901.
# The control dates it 1971.
# Promise: a job sees its snapshot, but for its own writes.
# Cause: a layer is an ext4, whose times run from 1901 to 2446.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
install -o $ADA -g $ADA /dev/stdin "$DATA/table" <<<old
must touch -d "$(control && echo 1971 || echo 1601)-01-01" "$DATA/table"
site
found=$(job ': <>table; stat -c %y table') || broken "the job failed"
[ "$found" = "$(stat -c %y "$DATA/table")" ] || bug "the job wrote nothing, and finds the file dated $found"
held "the time is the snapshot's"
