#!/bin/bash
# source.dir and all catalog nodes of a `directory` source are lost together, and the stores start last. The source has offered the newest
# copy as snapshot 1 by the time they say that they saw 2, and new jobs wait until the site makes another copy. Breaks PIN16.
#   CONTROL=1   source.dir is kept
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source-holds/common.bash"
copies_source
fill "$DATA/f" && publish 1001
small_up --source "directory:$COPIES/*"
fill "$DATA/f" && publish 1002
must snap >/dev/null

must lab kill store-0
must lab kill store-1
if control; then must lab kill source; else must lab wipe source; fi
must lab wipe catalog-0
must lab start source
must lab start catalog-0
offered() { on source holds --json | jq -e 'any(.[]; .reasons | index("offer") or index("head"))' >/dev/null; }
within 40 offered
must lab start store-0
must lab start store-1
LIMIT=60 on worker-0 run --at "$W/at" -- cmp "$W/at/f" "$DATA/f" || bug "no job starts, though the source has the newest copy"
held "a job started"
