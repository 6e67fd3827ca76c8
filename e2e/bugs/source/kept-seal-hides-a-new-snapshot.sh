#!/bin/bash
# A name that is used again is a new snapshot, and the last one published is the newest (DIR8, DIR14). A site mounts its block snapshots at a and b in turn.
# A file is in the top for the second, and deleted before the third. The first one's seal is kept, and passes for the third's, so that
# is never adopted. In the control the third has a new name. ca881442 passes.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
SNAPS=$W/snaps
disk "$W/live" 16M
fill "$W/live/file"
take() {
	must fsfreeze -f "$W/live" && cp "$W/live.img" "$W/$1.img"
	fsfreeze -u "$W/live"
	mkdir -p "$SNAPS/$1" && must mount -o loop,ro "$W/$1.img" "$SNAPS/$1"
	told=$("$FARSNAP" publish "$SNAPS/$1") || broken publish
}
take a
must umount "$SNAPS/a" && rmdir "$SNAPS/a" && rm "$W/a.img"
touch "$W/live/UPDATING" && take b
small_up --source "directory:$SNAPS/*"

rm "$W/live/UPDATING"
if control; then take c; else take a; fi
said=$(snap 2>&1)
must view job 0
[ ! -e "$W/job/UPDATING" ] || bug "new jobs still see the deleted file. publish said: ${told//$W\//}; snapshot said: ${said//$W\//}"
held "the third snapshot was adopted"
