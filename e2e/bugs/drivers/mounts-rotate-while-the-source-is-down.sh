#!/bin/bash
# Directory driver, where each snapshot is a block device with a mount of its own. The mounts rotate while the source is down. It takes
# the snapshot that now has a pinned one's name for that one, and the job gets EIO. Breaks PIN1, READ2.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source-answers/common.bash"
. "$(dirname "$0")/mounts.bash"
# rotate IMAGE...: mounts them at hourly.0 and onwards.
rotate() {
	local dir n=0
	for dir in "$COPIES"/hourly.*; do ! mountpoint -q "$dir" || must within 10 umount "$dir"; done
	for name; do
		show "$name" "hourly.$n"
		n=$((n + 1))
	done
}
image 1 && rotate 1
small_up --source "directory:$COPIES/*"
must view job 0
image 2 && rotate 2 1
must try_snap
must test "$(newest version)" = 2

control || lab kill source
image 3 && rotate 3 2 1
control || must lab start source
try_snap
must test "$(newest version)" = 3
got=$(says "$W/job/version")
[ "$got" = 1 ] || bug "the pinned snapshot is whole at hourly.2, and its job got '$got'"
held "the job read its file"
