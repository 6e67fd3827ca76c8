#!/bin/bash
# source.dir and the catalog node are restored from backups, and the store is lost, so only its worker knows of a pin that is newer than those.
# That worker is away until the site has a later tree. The source then doesn't go back for the pin's, though that is held. Breaks PIN1.
# In the control the worker isn't away.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../recovery/common.bash"
btrfs_source
up --source "btrfs:$DATA" --catalogs 1 --stores 1 --rtt 2ms
must view long 0 --pin long # The backup's newest snapshot stays held, so the source has no reason to wait.
back_up source catalog-0
publish 2
must view job 0 --pin job
publish 3

control || each pause worker-0
each wipe store-0
restore source catalog-0
each start source catalog-0 store-0
[ -n "$(LIMIT=60 shown 1)" ] || broken "no job starts"
publish 4
each resume worker-0
said=$(timeout -s KILL 30 cat "$W/job/version" 2>&1)
[ "$said" = 2 ] || bug "nobody ended the pin, and its read gave: ${said:-no answer in 30 s}"
held "the pin reads"
