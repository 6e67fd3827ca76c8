#!/bin/bash
# source.dir and the catalog node are restored from backups that are older than an evacuated pin. The copy beside the holds has
# the pin's tree, but the source uses it only if its catalog is empty, so the pin ends. failures.md says "lost or restored".
# Breaks PIN1. In the control both are wiped, and nothing is restored.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../recovery/common.bash"
btrfs_source
mkdir "$DATA/in"
fill() { head -c 8M /dev/urandom >"$DATA/in/file"; }
up --source "btrfs:$DATA" --hold-budget 1MB --catalogs 1 --rtt 2ms
back_up source catalog-0
for n in 2 3 4; do publish $n; done
fill && cp "$DATA/in/file" "$W/expected" && publish 5
must view job 0 --pin job
fill && publish 6
must within 90 is source 'all(.number != 5)' holds

if control; then each wipe source catalog-0; else restore source catalog-0; fi
each start source catalog-0
[ -n "$(LIMIT=90 shown 1)" ] || broken "no job starts"
said=$(timeout -s KILL 60 cmp "$W/job/in/file" "$W/expected" 2>&1) || bug "nobody ended the pin, and its read gave: ${said##*: }"
held "the evacuated pin reads"
