#!/bin/bash
# source.dir and the catalog node are restored from backups that were made while some pin was evacuated. By its old ledger, the source
# at once saves its old catalog over the newer copy beside the holds. A later evacuated pin, whose tree only that had, ends.
# Breaks PIN1. In the control the earlier pin has ended before the backups.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../recovery/common.bash"
btrfs_source
mkdir "$DATA/in"
fill() { head -c 8M /dev/urandom >"$DATA/in/file"; }
fill
up --source "btrfs:$DATA" --hold-budget 1MB --catalogs 1 --rtt 2ms
must on worker-0 pin earlier >/dev/null
fill && publish 2
must within 90 is source 'all(.number != 1)' holds
! control || { must on worker-0 unpin earlier >/dev/null && sleep 3; }
back_up source catalog-0
control || must on worker-0 unpin earlier >/dev/null

fill && cp "$DATA/in/file" "$W/expected" && publish 3
must view job 0 --pin job
pinned=$(on worker-0 pins --json | jq 'first(.[] | select(.name == "job") | .snapshot.number)')
fill && publish 4
must within 90 is source "all(.number != $pinned)" holds

restore source catalog-0
each start source catalog-0
[ -n "$(LIMIT=60 shown 1)" ] || broken "no job starts"
said=$(timeout -s KILL 30 cmp "$W/job/in/file" "$W/expected" 2>&1) || bug "nobody ended the pin, and its read gave: ${said:-no answer in 30 s}"
held "the evacuated pin reads"
