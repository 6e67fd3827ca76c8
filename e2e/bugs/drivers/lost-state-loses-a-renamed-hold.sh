#!/bin/bash
# Directory driver. A pinned snapshot is renamed within the pattern, from hourly to daily, and its hold follows it. Later source.dir is lost.
# The source doesn't find the snapshot again, so the pin's cold reads fail. Breaks PIN1, READ2. In the control it keeps its name.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source-answers/common.bash"
snapshots_source
echo 1 | tee "$DATA/version" >"$DATA/cold" && take 20260101-hourly
small_up --source "directory:$SNAPS/*"
must view job 0 --pin job
echo 2 | tee "$DATA/version" >"$DATA/cold" && take 20260102-hourly
must try_snap
control || must mv "$SNAPS/20260101-hourly" "$SNAPS/20260101-daily"
must try_snap
[ "$(says "$W/job/version")" = 1 ] || broken "the hold didn't follow the rename"
sleep 5

must lab wipe source
must lab start source
must within 30 try_snap
got=$(says "$W/job/cold")
[ "$got" = 1 ] || bug "the snapshot is whole and matches the pattern, but the job got: ${got:-no answer in 30 s}; status: $(problems)"
held "the pin reads"
