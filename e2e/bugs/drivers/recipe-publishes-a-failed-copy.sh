#!/bin/bash
# The command in drivers.md for a plain copy fails for lack of room, and leaves .new behind. Room is made and it is run again.
# It copies into .new/data and renames the lot, so jobs read the failed run's cut files with no error. Breaks B1, B3, DIR4.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source-answers/common.bash"
disk "$W/fs" 40M
copies_source "$W/fs/copies"
use_recipe
for n in $(seq 8); do head -c 1M /dev/urandom >"$DATA/part-$n"; done
must bash -c "$recipe"
small_up --source "directory:$COPIES/*"
sleep 1
if ! control; then
	must fallocate -l $(($(df -B1 --output=avail "$W/fs" | tail -n 1) - 2000000)) "$W/fs/other"
	bash -c "$recipe" 2>/dev/null && broken "the copy had room"
	rm "$W/fs/other"
	sync -f "$W/fs"
fi
must bash -c "$recipe"
try_snap
must view job 0
timeout 30 diff -r "$W/job" "$DATA" >/dev/null || bug "eight files of 1048576 bytes came as $(cd "$W/job" && stat -c %n:%s -- * | xargs): $SAID"
held "a new job sees whole files"
