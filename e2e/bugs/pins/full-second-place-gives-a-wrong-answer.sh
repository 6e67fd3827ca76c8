#!/bin/bash
# The disk of the source's second place is full, and its room is used up. The source must start, release holds and say what is at risk.
# Then source.dir and the catalog node are restored, and the store is wiped. No job may get an older tree, and no number may be given twice.
# Breaks B2, OPS1. In the control the disk has room.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../recovery/common.bash"
. "$(dirname "$0")/../source-holds/common.bash"
copies_source
change() { echo "$1" >"$DATA/version" && publish $((1000 + $1)); }
change 1
disk "$W/kept" 30M
up --source "directory:$COPIES/*" --catalogs 1 --stores 1 --rtt 2ms
set_catalog_copy
must snap >/dev/null
back_up source catalog-0

each kill source
control || { must rm "$W"/kept/.farsnap-copy-*/.farsnap-room/* && fill_disk "$W/kept"; }
lab start source || bug "the source didn't start"
change 2 && must snap >/dev/null
must view job 0 --pin job
change 3 && must snap >/dev/null
within 60 is_released 1 || bug "the source still holds $(holds)"
at_risk() { [[ $(on source status) == *"copy of the catalog"*"pins may end"* ]]; }
control || within 20 at_risk || bug "status doesn't say what is at risk: $(problems)"

each pause worker-0
each wipe store-0
restore source catalog-0
each start source catalog-0 store-0
got=$(LIMIT=60 job 1 -- sh -c 'echo "$FARSNAP_SNAPSHOT $(cat "$0")"' "$W/at/version") || broken "no job starts"
expected="$(control && echo 3 || echo 4) 3"
[ "$got" = "$expected" ] || bug "a new job got the snapshot and version $got, and not $expected"
each resume worker-0
said=$(timeout -s KILL 30 cat "$W/job/version" 2>/dev/null)
[ "$said" = 2 ] || { ! control && [ -z "$said" ]; } || bug "the pin on version 2 read: ${said:-nothing}"
held "no answer was wrong"
