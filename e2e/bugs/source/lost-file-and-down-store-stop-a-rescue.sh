#!/bin/bash
# A pin whose snapshot was pruned gets one copy of all that it would lose, also while a store is down (docs/internals/storage.md, DIR5, PIN1). A pruning in an outage cost it one file.
# Its rescue waits for the store that is down to deny those blocks, so it keeps nothing, and the file that changes next is lost too. In the control no store is down.
#   INTACT=1   the store is down, but the pruning costs no file; this holds
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/restores.bash"
. "$(dirname "$0")/once.bash"
copies_source
fill "$DATA/a" 1M && fill "$DATA/b" 4M && cp "$DATA/b" "$W/expected"
copy 1
up --source "directory:$COPIES/*" --catalogs 1 --stores 3 --workers 1 --rtt 2ms 2>/dev/null
must view job 0 --pin job
must lab kill catalog-0
expire
sleep 21
[ -n "${INTACT:-}" ] || fill "$DATA/a"
copy 2 && rm -r "${COPIES:?}/1"
sleep 3
control || must lab kill store-1
must lab start catalog-0
must snap >/dev/null
sleep 3
fill "$DATA/b" && next 3
within 90 eval '[ "$(kept)" -ge 4 ]'
said="they kept $(kept) MiB, and status said: $(problems catalog-0)"

sleep 15
rm -r "${COPIES:?}/2"
control || must lab start store-1
sleep 5
on catalog-0 evict --pin job /b >/dev/null 2>&1 # It spares evacuated data, as full stores do.
reads "$W/job/b" "$W/expected" || bug "the job got: $WHY. Two stores were up for 90 s, but $said"
held "the pin reads"
