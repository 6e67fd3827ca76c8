#!/bin/bash
# source.dir, the second place and all catalog nodes of a `directory` source are lost together. It offers the newest copy as
# snapshot 1, and restarts before the stores say that they saw 2. New jobs wait until the site makes another copy. Breaks PIN16.
#   CONTROL=1   the source doesn't restart
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source-holds/common.bash"
copies_source
fill "$DATA/f" && publish 1001
read_only_copies
small_up --source "directory:$W/read-only/*"
fill "$DATA/f" && publish 1002
must snap >/dev/null

must lab kill worker-0 # Its agent too has seen 2.
must lab kill store-0
must lab kill store-1
must lab wipe source
must rm -r "$LAB"/data/catalog-copy/.farsnap-copy-*
must lab wipe catalog-0
must lab start source
must lab start catalog-0
offered() { on source holds --json | jq -e 'any(.[]; .reasons | index("offer") or index("head"))' >/dev/null; }
must within 40 offered
control || { must lab kill source && must lab start source; }
must lab start store-0
must lab start store-1
must lab start worker-0
starts() { LIMIT=40 on worker-0 run --at "$W/at" -- cmp "$W/at/f" "$DATA/f"; }
starts && held "a job started"
publish 1003 && must on source snapshot >/dev/null
must starts
bug "no job started until the site made another copy, though the source had the newest"
