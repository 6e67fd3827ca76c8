#!/bin/bash
# Every read returns the bytes that the file held in that snapshot (B3, TREE3). The matches are read-only mounts of a btrfs's block snapshots, taken
# with no freeze, as by a disk array. A nodatacow file, such as a virtual disk, gets a direct write just before one. In the control the file system is frozen.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
SNAPS=$W/snaps
disk "$W/live" 128M btrfs
touch "$W/live/file" && must chattr +C "$W/live/file"
fill "$W/live/file" 512K
# This sets the file's ctime a day back. Waiting for ten minutes does as well.
touch -m -d @1234567890.123456789 "$W/live/file" && must umount "$W/live"
must python3 - "$W/live.img" <<-'END'
	import mmap, re, struct, sys, time
	disk = open(sys.argv[1], "r+b")
	image = mmap.mmap(disk.fileno(), 0)
	for at in [m.start() for m in re.finditer(re.escape(struct.pack("<QI", 1234567890, 123456789)), image)]:
	    struct.pack_into("<Q", image, at - 12, int(time.time()) - 86400)
	    node, crc = at - at % 16384, 0xFFFFFFFF
	    for byte in image[node + 32 : node + 16384]:
	        crc ^= byte
	        for _ in range(8):
	            crc = crc >> 1 ^ 0x82F63B78 * (crc & 1)
	    struct.pack_into("<I", image, node, crc ^ 0xFFFFFFFF)
END
must mount -o loop,commit=120 "$W/live.img" "$W/live"
date >"$W/live/log" && sync -f "$W/live"
take() {
	! control || must fsfreeze -f "$W/live"
	cp --sparse=always "$W/live.img" "$W/$1.img"
	! control || fsfreeze -u "$W/live"
	must btrfstune -f -m "$W/$1.img" >/dev/null
	mkdir -p "$SNAPS/$1" && must mount -o loop,ro "$W/$1.img" "$SNAPS/$1"
}
take 2026-03-02_1405
small_up --source "directory:$SNAPS/*"
must on worker-0 warm / >/dev/null

date >"$W/live/log" && sync -f "$W/live"
must dd if=/dev/urandom of="$W/live/file" bs=512K count=1 iflag=fullblock oflag=direct conv=notrunc status=none
take 2026-03-02_1410
must cmp "$W/live/file" "$SNAPS/2026-03-02_1410/file"
said=$(snap 2>&1) || held "the snapshot was refused: $said"
must view new 0 2>/dev/null
reads "$W/new/file" "$SNAPS/2026-03-02_1410/file" || [[ $WHY != *differ* ]] || bug "a job on the new snapshot reads the old bytes, with no error: $WHY"
held "the job didn't get the old bytes"
