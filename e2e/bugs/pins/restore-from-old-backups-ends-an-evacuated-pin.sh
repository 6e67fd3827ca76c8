#!/bin/bash
# source.dir and the catalog node are restored from backups that are older than an evacuated pin. So much changed in between that the source
# had reclaimed their head, and the copy beside the holds lacks it. The recovery from the site then drops the pin's tree, and the pin ends.
# Breaks PIN1. In the control little changes, so the copy has that head.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../recovery/common.bash"
btrfs_source
mkdir "$DATA/in" "$DATA/many"
fill() { head -c 8M /dev/urandom >"$DATA/in/file"; }
up --source "btrfs:$DATA" --hold-budget 1MB --catalogs 1 --rtt 2ms
back_up source catalog-0
control || head -c 1200000 /dev/urandom | basenc --base64url -w 200 | (cd "$DATA/many" && xargs touch --)
publish 2
rm -r "$DATA/many"
for n in 3 4; do publish $n; done
fill && cp "$DATA/in/file" "$W/expected" && publish 5
must view job 0 --pin job
fill && publish 6
must within 90 is source 'all(.number != 5)' holds

restore source catalog-0
each start source catalog-0
[ -n "$(LIMIT=60 shown 1)" ] || broken "no job starts"
said=$(timeout -s KILL 30 cmp "$W/job/in/file" "$W/expected" 2>&1) || bug "nobody ended the pin, and its read gave: ${said:-no answer in 30 s}"
held "the evacuated pin reads"
