#!/bin/bash
# Directory driver. The first match came by `btrfs receive`. The next is a plain copy in a subvolume of its own, made under a name with a dot
# and renamed when whole. It is refused as a failed receive, so replication stops. Breaks TREE14. In the control the first is a local snapshot.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source-answers/common.bash"
snapshots_source
echo 1 >"$DATA/version"
if control; then take 1; else
	take ../1
	btrfs -q send "$FS/1" | btrfs -q receive "$SNAPS" || broken "the send"
fi
small_up --source "directory:$SNAPS/*"

echo 2 >"$DATA/version"
must btrfs -q subvolume create "$SNAPS/.new"
must cp -a "$DATA/." "$SNAPS/.new"
finish "$SNAPS/.new" "$SNAPS/2"
adopted() { try_snap 15 && [ "$(newest version)" = 2 ]; }
within 15 adopted || bug "a new job got version $(newest version) of 2; status: $(problems)"
held "the copy was adopted"
