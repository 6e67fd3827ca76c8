#!/bin/bash
# A live pin stays readable through evacuation and the loss of both catalogs (CHECK7, SRC4). The disk of the second place turns read-only, and the source
# still releases an evacuated pin's hold. source.dir and the catalog node are then lost, with all stores whole. In the control that disk works.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/restores.bash"
btrfs_source 500M
disk "$W/kept" 300M
up --source "btrfs:$DATA" --hold-budget 1MB --catalogs 1 --rtt 2ms --pin-lifetime 30s
reconfigure source "/^\[source\]/a catalog_copy = '$W/kept'"
version 1
control || must within 10 mount -o remount,ro "$W/kept"

fill "$DATA/file" 4M && cp "$DATA/file" "$W/expected" && version 2
must view job 0 --pin job
pinned=$(shown 0 --pin job)
fill "$DATA/file" 4M && version 3
within 90 released "$pinned" || ! control || broken "no evacuation" # Keeping the hold is a fix.
sleep 10

each wipe source catalog-0
must mount -o remount,rw "$W/kept"
each start source catalog-0
[ "$(LIMIT=90 seen 1)" = 3 ] || broken "no new job starts: $(last_said)"
reads "$W/job/file" "$W/expected" 60 || bug "no store was lost and nobody ended the pin, but its read gave: $WHY"
held "the pin reads"
