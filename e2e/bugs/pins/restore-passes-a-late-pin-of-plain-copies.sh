#!/bin/bash
# As restore-passes-a-pin-that-is-heard-late, with the `directory` driver: source.dir and the catalog node are restored from backups, the store
# is lost, and the worker of a newer pin is away until the site has a later tree. Its hold is released meanwhile. Breaks PIN1.
# In the control the worker isn't away.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../recovery/common.bash"
. "$(dirname "$0")/../source-holds/common.bash"
copies_source
change() { echo "$1" >"$DATA/version" && publish $((1000 + $1)); }
change 1
up --source "directory:$COPIES/*" --catalogs 1 --stores 1 --rtt 2ms
must view long 0 --pin long
must snap >/dev/null
back_up source catalog-0
change 2 && must snap >/dev/null
must view job 0 --pin job
change 3 && must snap >/dev/null

control || each pause worker-0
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
