#!/bin/bash
# Directory driver, where each snapshot is a block device with a mount of its own. A rotation mounts the new one at hourly.0 some seconds before
# it mounts the pinned one at hourly.1. The source gives that one up for good, and its job gets EIO. Breaks PIN1, HOLD2.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source-answers/common.bash"
. "$(dirname "$0")/mounts.bash"

image 1 && show 1 hourly.0
small_up --source "directory:$COPIES/*"
must view job 0

image 2
must within 10 umount "$COPIES/hourly.0"
if control; then
	show 1 hourly.1 && sleep 6 && show 2 hourly.0
else
	show 2 hourly.0 && sleep 6 && show 1 hourly.1
fi
try_snap
must test "$(newest version)" = 2
got=$(says "$W/job/version")
[ "$got" = 1 ] || bug "the pinned snapshot is whole at hourly.1, and its job got '$got'"
held "the job read its file"
