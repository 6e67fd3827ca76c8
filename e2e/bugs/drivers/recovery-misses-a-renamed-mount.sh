#!/bin/bash
# Directory driver on mounted snapshots. A pinned one is mounted under another name, and its hold follows it. After a loss of source.dir
# the source doesn't find it, so the job can't read cold files. Breaks PIN1, DIR5. In the control it keeps its name.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source-answers/common.bash"
. "$(dirname "$0")/mounts.bash"
image 1 && show 1 hourly-1
small_up --source "directory:$COPIES/*"
must view job 0
image 2 && show 2 hourly-2
must try_snap
control || { hide hourly-1 && must mv "$COPIES/hourly-1" "$COPIES/daily-1" && show 1 daily-1; }
must try_snap

lab kill source
must lab wipe source
must lab start source
must within 30 try_snap 15
got=$(says "$W/job/version")
[ "$got" = 1 ] || bug "the job got: ${got:-no answer in 30 s}; status: $(problems)"
held "the job read its file"
