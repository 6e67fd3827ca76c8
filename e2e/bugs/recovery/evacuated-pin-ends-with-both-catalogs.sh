#!/bin/bash
# source.dir and all catalog nodes are lost together, after a pin was evacuated. The stores have its files, but nobody has its
# tree or its snapshot, so the pin ends. In the control source.dir is kept. Breaks PIN1.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source
mkdir "$DATA/in"
fill() { head -c 8M /dev/urandom >"$DATA/in/file"; }
fill && cp "$DATA/in/file" "$W/expected"
up --source "btrfs:$DATA" --hold-budget 1MB
must view job 0 --pin job
fill && must snap >/dev/null
must within 90 is source 'all(.number != 1)' holds

if control; then each kill source; else each wipe source; fi
each wipe $CATALOGS
each start source $CATALOGS
[ -n "$(LIMIT=90 shown 1)" ] || broken "no job starts"
said=$(timeout -s KILL 60 cmp "$W/job/in/file" "$W/expected" 2>&1) || bug "nobody ended the pin, and its read gave: ${said##*: }"
held "the evacuated pin reads"
