#!/bin/bash
# The source and the catalog nodes are wiped, and the source answers them before the stores do. It knows nothing of the site, so
# `unpin NAME` finds no pin, or ends none, and the pin lives on. Breaks PIN3.
#   CONTROL=1   the stores answer first
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
. "$(dirname "$0")/../source-holds/common.bash"
copies_source
echo 1 >"$DATA/version" && publish 1001
read_only_copies
up --source "directory:$W/read-only/*" --rtt 2ms
must on worker-0 pin job >/dev/null
each kill $STORES worker-0
each wipe source $CATALOGS
each start $CATALOGS
! control || { each start $STORES && sleep 3; }
LIMIT=90 on catalog-0 unpin job >"$W/unpin" 2>&1 &
unpin=$!
each start source
sleep "${GAP:-2}"
each start $STORES
wait $unpin || bug "unpin failed: $(cat "$W/unpin")"
is catalog-0 'all(.name != "job")' pins || bug "unpin exited 0, and the pin lives"
held "the pin ended"
