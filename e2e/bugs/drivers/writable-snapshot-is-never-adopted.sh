#!/bin/bash
# Directory driver on snapshots that aren't read-only, as `btrfs subvolume snapshot` makes by default. They are
# published, and drivers.md says that they are checksummed, but the source takes them for half made. Breaks DIR3, TREE14.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source-answers/common.bash"
snapshots_source
echo 1 >"$DATA/version"
take 1
small_up --source "directory:$SNAPS/*"
for n in 2 3; do
	echo $n >"$DATA/version"
	sleep 0.1
	if control; then take $n; else must btrfs -q subvolume snapshot "$DATA" "$SNAPS/$n" && seal "$SNAPS/$n"; fi
	try_snap
done
got=$(newest version)
[ "$got" = 3 ] || bug "new jobs still see snapshot $got of 3; status: $(problems)"
held "the snapshots were adopted"
