#!/bin/bash
# btrfs. The file system fills up, and the directory above the subvolume is closed to others. The operator deletes a large file to
# make room. No snapshot is published until the record of that directory is written, and that needs the room which the newest hold
# keeps. So the source stays full, and replication stays stopped. Breaks TREE14, HOLD8 and B12. In the control the mode stays.
# With UPGRADE_FROM=PATH of d25255d, the directory is closed all along, and the trigger is the upgrade.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source-answers/common.bash"
btrfs_source 512M
echo 1 >"$DATA/version"
must fallocate -l 100M "$DATA/scratch"
NEW=$FARSNAP
[ -z "${UPGRADE_FROM:-}" ] || { FARSNAP=$UPGRADE_FROM && chmod 750 "$FS"; }
small_up --source "btrfs:$DATA"
for size in 1M 1M 4k 4k; do
	dd if=/dev/zero of="$DATA/results" bs=$size oflag=append conv=notrunc status=none 2>/dev/null
	sync -f "$DATA"
done
has_room() { dd if=/dev/zero of="$DATA/probe" bs=64k count=1 conv=fsync status=none 2>/dev/null; }
! has_room || broken "the file system isn't full"
must try_snap 90

if [ -n "${UPGRADE_FROM:-}" ]; then
	lab kill source
	control || FARSNAP=$NEW
	must lab start source
else
	control || must chmod 750 "$FS"
fi
must rm "$DATA/scratch"
recovered() { try_snap 60 && sync -f "$DATA" && has_room; }
within 45 recovered && held "the deletion was published, and the room is back"
on source holds break --all >/dev/null 2>&1
within 15 recovered && bug "the room came back only after 'holds break --all'"
bug "100 MB were deleted, and the source is still full, even after 'holds break --all'; it says: $SAID"
