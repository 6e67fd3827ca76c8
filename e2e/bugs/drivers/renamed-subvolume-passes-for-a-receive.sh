#!/bin/bash
# Directory driver, at a site that never uses `btrfs receive`. A copy is made in a subvolume whose temporary name matches, and a round refuses it.
# Once whole it is renamed, and is then refused as a failed receive. Breaks TREE14. In the control its temporary name doesn't match.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source-answers/common.bash"
snapshots_source
echo 1 >"$DATA/version" && take 1
small_up --source "directory:$SNAPS/*"

if control; then copy=$SNAPS/.new; else copy=$SNAPS/2.tmp; fi
echo 2 >"$DATA/version"
must btrfs -q subvolume create "$copy"
must cp -a "$DATA/." "$copy"
try_snap 15
finish "$copy" "$SNAPS/2"
adopted() { try_snap 15 && [ "$(newest version)" = 2 ]; }
within 15 adopted || bug "a new job got version $(newest version) of 2; status: $(problems)"
held "the copy was adopted"
