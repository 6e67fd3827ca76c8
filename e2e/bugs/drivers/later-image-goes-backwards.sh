#!/bin/bash
# Directory driver on btrfs snapshots. The data's disk is put back from an old image, and jobs get a snapshot that is taken
# on it. Then a later image is put back instead. Its newest snapshot has a higher transaction, so it is published, though it is
# from before the one that jobs have seen. Breaks B2, TREE4, DIR1.
#   DRIVER=btrfs   use that driver with `follow`, which holds
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source-answers/common.bash"
snapshots_source 300M
# version N: the site writes it, and takes a snapshot.
version() { sleep 1.1; echo "$1" >"$DATA/version"; take "$1"; }
# offline COMMAND...: runs it with the source stopped and its disk unmounted.
offline() {
	lab kill source
	must within 20 umount "$FS"
	must "$@"
	must mount -o loop "$FS.img" "$FS"
	must lab start source
}
reaches() { try_snap; [ "$(newest version)" = "$1" ]; }

version 1
if [ "${DRIVER:-}" = btrfs ]; then
	small_up --source "btrfs:$DATA" --follow "$SNAPS/*"
else
	small_up --source "directory:$SNAPS/*"
fi
offline cp --sparse=always "$FS.img" "$W/early"
for n in $(seq 40); do echo "$n" >"$DATA/work"; btrfs -q filesystem sync "$FS"; done
version 2
must within 30 reaches 2
offline cp --sparse=always "$FS.img" "$W/late"

offline mv "$W/early" "$FS.img"
version 3
within 30 reaches 3 || broken "the restored disk's snapshot wasn't adopted: $SAID"
if control; then offline true; else offline mv "$W/late" "$FS.img"; fi
try_snap
try_snap
got=$(newest version)
[ "$got" != 2 ] || bug "jobs saw versions 2, 3 and then 2 again; status: $(problems)"
held "no job went back; the last read: $got"
