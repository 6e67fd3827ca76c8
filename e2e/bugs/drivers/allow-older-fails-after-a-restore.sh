#!/bin/bash
# btrfs with `follow`. The data's disk is put back from an image, and the operator runs `snapshot --allow-older --wait` to give jobs
# the image's snapshot. A job still pins that one, so the command succeeds and does nothing: new jobs get the lost tree, and EIO
# for its cold files. Breaks TREE13 and failures.md's "When new snapshots wait".
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source-answers/common.bash"
snapshots_source 300M
# offline COMMAND...: runs it with the source stopped and its disk unmounted.
offline() {
	lab kill source
	must within 20 umount "$FS"
	must "$@"
	must mount -o loop "$FS.img" "$FS"
	must lab start source
}
echo restored >"$DATA/version"
take 1
small_up --source "btrfs:$DATA" --follow "$SNAPS/*"
control || must on worker-0 pin job >/dev/null
offline cp --sparse=always "$FS.img" "$W/image"
echo lost >"$DATA/version"
take 2
must within 60 try_snap
one_hold() { [ "$(on source holds --json | jq length)" = 1 ]; }
! control || must within 60 one_hold
must try_snap # That reclaims what nothing pins.

offline mv "$W/image" "$FS.img"
goes_back() { try_snap; said=$(snap --allow-older 2>&1) && got=$(newest version) && [ "$got" = restored ]; }
within 20 goes_back || bug "the command said '$said', and a new job reads '${got:-}'; status: $(problems)"
held "new jobs get the image's tree"
