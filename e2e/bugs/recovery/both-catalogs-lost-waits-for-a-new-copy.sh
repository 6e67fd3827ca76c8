#!/bin/bash
# source.dir and all catalog nodes of a `directory` source are lost together. The source offers the newest copy as snapshot 1 before the
# stores have said that they saw 2, and new jobs wait until the site makes another copy. In the control source.dir is kept. Breaks PIN16.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source-holds/common.bash"
copies_source
fill "$DATA/f" && publish 1001
small_up --source "directory:$COPIES/*"
fill "$DATA/f" && publish 1002
must snap >/dev/null

if control; then must lab kill source; else must lab wipe source; fi
must lab wipe catalog-0
must lab start source
must lab start catalog-0
LIMIT=60 on worker-0 run --at "$W/at" -- true || bug "no job starts, though the source has the newest copy"
held "a job started"
