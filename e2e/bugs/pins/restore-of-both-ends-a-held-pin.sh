#!/bin/bash
# source.dir and the catalog node are restored from backups, and a pin has the first snapshot after those. The source is up some
# seconds before the destination, and gives that number to a new snapshot. It then can't list the pin's again, though that is
# held, and the pin ends. failures.md says that pinned snapshots are scanned. Breaks PIN1. In the control both are wiped.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../recovery/common.bash"
btrfs_source
up --source "btrfs:$DATA" --catalogs 1 --rtt 2ms
must view long 0 --pin long # The backup's newest snapshot stays held, so the source has no reason to wait.
back_up source catalog-0
publish 2
must view job 0 --pin job
publish 3

if control; then each wipe source catalog-0; else restore source catalog-0; fi
each start source
sleep 15
each start catalog-0
[ -n "$(LIMIT=90 shown 1)" ] || broken "no job starts"
said=$(timeout -s KILL 60 cat "$W/job/version" 2>&1)
[ "$said" = 2 ] || bug "nobody ended the pin, and its read gave: ${said##*: }"
held "the pin reads"
