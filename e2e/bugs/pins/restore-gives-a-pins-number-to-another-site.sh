#!/bin/bash
# source.dir and one site's catalog node are restored from backups, and a pin there has the first snapshot after those. A second site, which
# was away since the backups, calls first, and gets a new snapshot with that number. The source then doesn't go back for the pin's, though that
# is held, and the pin ends. Breaks PIN1. In the control the second site calls last.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source-holds/common.bash"
. "$(dirname "$0")/../recovery/common.bash"
btrfs_source
up --source "btrfs:$DATA" --catalogs 1 --stores 1 --rtt 2ms
second_site b
must within 60 head_is 1 worker-b
must view long 0 --pin long # The backup's newest snapshot stays held, so the source has no reason to wait.
kill -STOP "$(pid catalog-b)"
back_up source catalog-0
change() { echo "$1" >"$DATA/version" && must on source snapshot >/dev/null && must within 40 head_is "$1"; }
change 2
must view job 0 --pin job
change 3

restore source catalog-0
each start source
if ! control; then
	kill -CONT "$(pid catalog-b)"
	LIMIT=5 on source snapshot >/dev/null 2>&1 # It fails while the number may not stand, but takes one.
	within 60 head_is 2 worker-b || echo "the second site got no new snapshot"
fi
each start catalog-0
[ -n "$(LIMIT=60 shown 1)" ] || broken "no job starts"
kill -CONT "$(pid catalog-b)"
said=$(timeout -s KILL 40 cat "$W/job/version" 2>&1)
[ "$said" = 2 ] || bug "nobody ended the pin, and its read gave: ${said##*: }"
held "the pin reads"
