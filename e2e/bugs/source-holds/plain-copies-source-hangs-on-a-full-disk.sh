#!/bin/bash
# Directory driver, on plain copies. The source restarts while the disk under source.dir is full. It hangs in opening the driver's
# database, and goes on hanging once there is room again. Breaks CAT18 and READ3. In the control the disk has room.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
copies_source
fill "$DATA/f" && publish 1001
small_up --source "directory:$COPIES/*"
own_disk source 100M
must view job 0 --pin job

lab kill source
control || fill_disk "$LAB/data/source"
start_source() { alive source || timeout 15 "$FARSNAP" lab start "$LAB" source 2>/dev/null; }
start_source
rm -f "$LAB/data/source"/filler*
start_source # As systemd would, had it exited.
reads "$W/job/f" "$DATA/f" 60 || bug "with room made again, a cold read gives: $WHY; the source's last word: $(tail -n 1 "$LAB/logs/source.log" | cut -d' ' -f3- | sed "s|$W/||g")"
held "the source serves"
