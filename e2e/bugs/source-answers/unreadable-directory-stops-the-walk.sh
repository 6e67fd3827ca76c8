#!/bin/bash
# Directory driver. One directory of a new snapshot is damaged. The walk fails, so none of the snapshot's other files
# reach jobs. status names the directory. Breaks TREE14.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
copies_source
mkdir "$DATA/d"
touch "$DATA/d/file"
image() {
	echo "$1" >"$DATA/version"
	must mkfs.ext4 -q -d "$DATA" "$W/$1.img" 16M >/dev/null
	[ -z "${2:-}" ] || must debugfs -w -R "zap_block -f /d 0" "$W/$1.img" 2>/dev/null
	mkdir "$COPIES/$1"
	must mount -o loop,ro "$W/$1.img" "$COPIES/$1" && seal "$COPIES/$1"
}
image 1
small_up --source "directory:$COPIES/*"
sleep 1.1
if control; then image 2; else image 2 damaged; fi
control || ! ls "$COPIES/2/d" 2>&1 | grep -qx file || broken "the directory reads"
try_snap
[ "$(newest version)" = 2 ] || bug "new jobs don't get the snapshot's other files; status: $(problems)"
held "the snapshot was adopted"
