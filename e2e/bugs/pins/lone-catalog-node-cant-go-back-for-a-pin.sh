#!/bin/bash
# source.dir and the only catalog node are restored from backups, and the store is lost, so only its worker knows of a newer, evacuated pin.
# That worker is away until the node has a later tree. The source gets the pin's tree from the copy beside the holds, but the node can't go
# back for it, so the job hangs even on a file that never changed. Breaks PIN1. In the control the worker isn't away.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../recovery/common.bash"
btrfs_source
mkdir -p "$DATA/in" "$DATA/a/b"
(cd "$DATA/a/b" && seq 3000 | xargs touch) && echo same >"$DATA/a/b/unchanged"
fill() { head -c 8M /dev/urandom >"$DATA/in/file"; }
up --source "btrfs:$DATA" --hold-budget 1MB --catalogs 1 --stores 1 --rtt 2ms
back_up source catalog-0
for n in 2 3 4; do publish $n; done
fill && publish 5
must view job 0 --pin job
fill && publish 6
must within 90 is source 'all(.number != 5)' holds
control || each pause worker-0
each wipe store-0
restore source catalog-0
each start source catalog-0 store-0
[ -n "$(LIMIT=40 shown 1)" ] || broken "no job starts"
each resume worker-0
said=$(timeout -s KILL 40 cat "$W/job/a/b/unchanged" 2>&1)
[ "$said" = same ] || bug "nobody ended the pin, and its read gave: ${said:-no answer in 40 s}"
held "the pin reads"
