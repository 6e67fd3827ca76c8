#!/bin/bash
# Directory driver, where each snapshot is a block device with a mount of its own. The mounts rotate, so a pinned one moves from
# hourly.0 to hourly.1. The source takes it for replaced, and its job gets EIO. Breaks PIN1, HOLD2.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source-answers/common.bash"
. "$(dirname "$0")/mounts.bash"

image 1 && show 1 hourly.0
small_up --source "directory:$COPIES/*"
must view job 0

image 2
if control; then
	show 2 hourly.1
else
	must within 10 umount "$COPIES/hourly.0"
	show 1 hourly.1
	show 2 hourly.0
fi
try_snap
must test "$(newest version)" = 2
got=$(says "$W/job/version")
[ "$got" = 1 ] || bug "the pinned snapshot is whole at hourly.1, and its job got '$got'"
held "the job read its file"
