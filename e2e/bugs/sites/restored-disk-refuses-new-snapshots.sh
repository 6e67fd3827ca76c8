#!/bin/bash
# btrfs with `follow`. The data's disk is put back from an image, so its count of transactions falls. Snapshots that the site takes
# afterwards are refused as older, and `status` says to take a newer one, which is refused too. Breaks BTRFS5, SRC6, CAT18.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source-answers/common.bash"
snapshots_source 300M
echo 1 >"$DATA/version"
take 1
must umount "$FS"
must cp --sparse=always "$FS.img" "$W/backup.img"
must mount -o loop "$FS.img" "$FS"
small_up --source "btrfs:$DATA" --follow "$SNAPS/*"
for n in $(seq 40); do echo "2.$n" >"$DATA/version" && sync -f "$FS"; done
take 2
must try_snap

lab kill source
must within 20 umount "$FS"
control || must mv "$W/backup.img" "$FS.img"
must mount -o loop "$FS.img" "$FS"
must lab start source
for n in 3 4 5; do
	echo $n >"$DATA/version"
	take $n
	try_snap
	[ "$(newest version)" != $n ] || held "a snapshot from after the restore was applied"
done
bug "three new snapshots were refused: $SAID"
