#!/bin/bash
# If the last adopted snapshot is pruned, the files that the next has unchanged don't cross again (DIR9, B10). The matches are an ext4's frozen block snapshots.
# While the source is down, the site takes the next and prunes the last. In the control it keeps that. ca881442 passes.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
SNAPS=$W/snaps
mkdir -p "$W/seed" "$W/live"
fill "$W/seed/file" 2M
must truncate -s 16M "$W/live.img"
must mkfs.ext4 -q -b 4096 -d "$W/seed" "$W/live.img"
for time in mtime ctime; do debugfs -w -R "set_inode_field file $time @$(date -d yesterday +%s)" "$W/live.img" 2>/dev/null; done
must mount -o loop "$W/live.img" "$W/live"
take() {
	echo "$1" >"$W/live/log"
	must fsfreeze -f "$W/live" && cp "$W/live.img" "$W/$1.img"
	fsfreeze -u "$W/live"
	mkdir -p "$SNAPS/$1" && must mount -o loop,ro "$W/$1.img" "$SNAPS/$1"
}
take 2026-03-02_1405
small_up --source "directory:$SNAPS/*"
must on worker-0 warm / >/dev/null

lab kill source
take 2026-03-02_1410
control || { must umount "$SNAPS/2026-03-02_1405" && rmdir "$SNAPS/2026-03-02_1405"; }
must lab start source
must snap >/dev/null
must head_is 2
lab kill source
must view job 0 2>/dev/null
reads "$W/job/file" "$W/seed/file" 15 || bug "a file that was hydrated and hasn't changed needs the source again: $WHY"
held "the unchanged file is still hydrated"
