#!/bin/bash
# Every read returns the bytes that the file held in that snapshot (B3). ca881442 misses an overwrite in a block snapshot that was taken with no freeze,
# as in unfrozen-block-snapshot-gives-old-bytes.sh. The site then upgrades. New jobs must no longer get the old bytes. In the control it had upgraded before.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/restores.bash"
control || use_release ca881442 "${FARSNAP_CA881442:-}"
SNAPS=$W/snaps
mkdir -p "$W/seed" "$W/live"
fill "$W/seed/file" 512K
must truncate -s 16M "$W/live.img"
must mkfs.ext4 -q -b 4096 -d "$W/seed" "$W/live.img"
for time in mtime ctime; do debugfs -w -R "set_inode_field file $time @$(date -d yesterday +%s)" "$W/live.img" 2>/dev/null; done
must mount -o loop,commit=60 "$W/live.img" "$W/live"
date >"$W/live/log" && sync -f "$W/live"
take() {
	cp "$W/live.img" "$W/$1.img"
	mkdir -p "$SNAPS/$1"
	device=$(losetup -f --show "$W/$1.img") || broken losetup
	mount -o ro "$device" "$SNAPS/$1"
	losetup -d "$device"
	must mountpoint -q "$SNAPS/$1"
}
take 2026-03-02_1405
up --source "directory:$SNAPS/*" --catalogs 1 --stores 2 --workers 2 --rtt 2ms
must on worker-0 warm / >/dev/null
date >"$W/live/log" && sync -f "$W/live"
must dd if=/dev/urandom of="$W/live/file" bs=512K count=1 iflag=fullblock conv=notrunc,fdatasync status=none
take 2026-03-02_1410
must cmp "$W/live/file" "$SNAPS/2026-03-02_1410/file"
must snap >/dev/null

upgrade
must lab start all
right() { job 0 -- cmp "$W/at/file" "$SNAPS/2026-03-02_1410/file" >"$W/said" 2>&1; }
within 25 right || ! grep -q differ "$W/said" || bug "after the upgrade a new job reads the old bytes: $(last_said). status has $(problems worker-0)"
held "the job didn't get the old bytes"
