#!/bin/bash
# Both sites go back, and lose a pin whose snapshot is still held. The backup has an ended pin, without its hold, that shares a file with it.
# The lost pin's job reads that file just as its agent comes back. It must wait, not fail. The control has no ended pin in the backup.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
echo old >"$DATA/file"
up --source "btrfs:$DATA" --catalogs 1 --stores 1 --rtt 2ms
control || must on worker-1 pin ended >/dev/null
back_up source catalog-0 store-0
control || must on worker-1 unpin ended >/dev/null
publish 2
must view late 0 --pin late
must stat "$W/late/file" >/dev/null
echo new >"$DATA/file"
publish 3
must within 60 is source 'all(.number != 1)' holds
each pause worker-0
restore source catalog-0 store-0
must find "$FS" "$LAB/data/source" -name '.farsnap-copy-*' -prune -exec rm -r {} +
each start source catalog-0 store-0
[ -n "$(LIMIT=90 shown 1)" ] || broken "no job starts: $(cat "$W/said")"

timeout -s KILL 30 cat "$W/late/file" >"$W/read" 2>&1 &
reader=$!
sleep 2
each resume worker-0
wait $reader
[ ! -s "$W/read" ] || [ "$(cat "$W/read")" = old ] || bug "a held file of a live pin gave: $(cat "$W/read")"
held "the read waited, and gave: $(cat "$W/read")"
