#!/bin/bash
# As pins/restore-passes-a-late-pin-of-plain-copies, with a source that can't write beside its snapshots. Nothing shows the restore, so
# a new job gets an older snapshot, or the late pin's hold is released. Breaks PIN1. In the control catalog_copy is set.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
. "$(dirname "$0")/../source-holds/common.bash"
copies_source
change() { echo "$1" >"$DATA/version" && publish $((1000 + $1)); }
change 1
read_only_copies
up --source "directory:$W/read-only/*" --catalogs 1 --stores 1 --rtt 2ms
! control || set_catalog_copy
must view long 0 --pin long
must snap >/dev/null
back_up source catalog-0
change 2 && must snap >/dev/null
must view job 0 --pin job
change 3 && must snap >/dev/null

each pause worker-0
each wipe store-0
restore source catalog-0
each start source catalog-0 store-0
first=$(LIMIT=60 shown 1)
[ -n "$first" ] || broken "no job starts"
[ "$first" -ge 3 ] || bug "a new job got snapshot $first, after 3 had been shown"
change 4 && must snap >/dev/null
sleep 5
each resume worker-0
said=$(timeout -s KILL 30 cat "$W/job/version" 2>&1)
[ "$said" = 2 ] || bug "nobody ended the pin, and its read gave: ${said:-no answer in 30 s}"
held "the pin reads"
