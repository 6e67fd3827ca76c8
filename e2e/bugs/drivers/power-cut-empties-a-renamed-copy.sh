#!/bin/bash
# The command in drivers.md makes a plain copy, and the source's machine loses power some seconds later. The rename has reached the
# disk and the contents haven't. The source then publishes that copy, so jobs read empty files with no error. Breaks B3, DIR4.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source-answers/common.bash"
FS=$W/fs
disk "$FS" 100M
copies_source "$FS/copies"
use_recipe
for n in $(seq 4); do head -c 1M /dev/urandom >"$DATA/part-$n"; done
must bash -c "$recipe"
small_up --source "directory:$COPIES/*"

must bash -c "$recipe"
control && sync -f "$FS"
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
timeout 30 diff -r "$W/job" "$DATA" >/dev/null ||
	bug "four files of 1048576 bytes came as $(cd "$W/job" && stat -c %n:%s -- * | xargs); status: $(problems)"
held "a new job sees whole files"
