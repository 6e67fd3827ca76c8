#!/bin/bash
# Directory driver on btrfs snapshots. A pinned one is renamed within the pattern, and its hold follows it. After a loss of source.dir the
# source doesn't find it, though it is whole, so the job can't read cold files. Breaks PIN1, DIR5. In the control it keeps its name.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source-answers/common.bash"
snapshots_source 300M
echo 1 >"$DATA/version" && take hourly-1
small_up --source "directory:$SNAPS/*"
must view job 0
echo 2 >"$DATA/version" && take hourly-2
must try_snap
control || must mv "$SNAPS/hourly-1" "$SNAPS/daily-1"
must try_snap

lab kill source
must lab wipe source
must lab start source
must within 30 try_snap 15
got=$(says "$W/job/version")
[ "$got" = 1 ] || bug "the job got: ${got:-no answer in 30 s}; status: $(problems)"
held "the job read its file"
