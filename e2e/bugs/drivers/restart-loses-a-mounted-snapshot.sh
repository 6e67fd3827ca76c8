#!/bin/bash
# Directory driver on mounted snapshots. A child file system inside a pinned one is unmounted, as by a reboot, and the source restarts.
# It no longer knows the snapshot, which is whole and where it was, so all cold reads wait. Breaks PIN1, READ2. The control has no restart.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source-answers/common.bash"
. "$(dirname "$0")/mounts.bash"
mkdir "$W/live/child"
image 1 && show 1 1
must mount -t tmpfs -o ro child "$COPIES/1/child" && seal "$COPIES/1"
small_up --source "directory:$COPIES/*"
must view job 0
image 2 && show 2 2
must try_snap

must within 10 umount "$COPIES/1/child"
control || { lab kill source && must lab start source; }
got=$(timeout -s KILL 20 cat "$W/job/version" 2>&1)
[ "$got" = 1 ] || bug "the job got: ${got:-no answer in 20 s}; status: $(problems)"
held "the job read its file"
