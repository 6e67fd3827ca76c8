#!/bin/bash
# A plain copy is made without the manual's `publish`, and the source's machine loses power after the rename. Only a new file and a changed one
# lose their contents. The source publishes the copy, so jobs read them as empty with no error. Breaks B3, DIR4. The control publishes it.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source-answers/common.bash"
FS=$W/fs
disk "$FS" 100M
copies_source "$FS/copies"
copy() { cp -a "$DATA" "$COPIES/.new" && { ! control || seal "$COPIES/.new"; } && sleep 2 && mv "$COPIES/.new" "$COPIES/$(date +%s)"; }
head -c 1M /dev/urandom >"$DATA/changed"
must cp -a "$DATA" "$W/first"
must copy
small_up --source "directory:$COPIES/*"

for name in changed new; do head -c 1M /dev/urandom >"$DATA/$name"; done
must copy
# ext4 commits its journal within 5 s, as this does, and writes the contents only after 30 s.
must sync "$COPIES"
# The power cut: ext4 writes nothing more, and the source starts again on what its disk has.
must xfs_io -x -c shutdown "$FS"
lab kill source
must cp --sparse=always "$FS.img" "$W/after.img"
must umount "$FS"
must mount -o loop "$W/after.img" "$FS"
must lab start source

try_snap
must view job 0
timeout 30 diff -r "$W/job" "$DATA" >/dev/null || { ! control && timeout 30 diff -r "$W/job" "$W/first" >/dev/null; } ||
	bug "two files of 1048576 bytes came as $(cd "$W/job" && stat -c %n:%s -- * | xargs); status: $(problems)"
held "a new job sees a whole copy"
