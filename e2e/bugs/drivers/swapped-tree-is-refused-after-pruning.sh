#!/bin/bash
# Directory driver on btrfs snapshots, following a directory inside them. The site goes back to an earlier release by renaming a
# directory above the match, takes a snapshot, and deletes the one before. The new snapshot is refused as older, so new jobs get
# the deleted one, whose cold files give EIO. Breaks TREE14. In the control the site keeps the one before.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source-answers/common.bash"
snapshots_source
mkdir -p "$DATA/previous/data" "$DATA/current/data"
echo good >"$DATA/previous/data/version"
sleep 1.1
echo bad >"$DATA/current/data/version"
take 1
small_up --source "directory:$SNAPS/*/current/data"
must mv "$DATA/current" "$DATA/withdrawn"
must mv "$DATA/previous" "$DATA/current"
lab kill source # So that it doesn't look between the two steps.
take 2
control || must btrfs -q subvolume delete "$SNAPS/1"
must lab start source
within 20 try_snap 60
got=$(newest version)
[ "$got" = good ] || bug "a new job reads '$got'; the source said '$SAID'"
held "the later snapshot was adopted"
