#!/bin/bash
# Directory driver on btrfs snapshots. The site deletes the head and renames an older snapshot, and source.dir is lost.
# The source publishes the older one. Breaks B2, TREE4. In the control the older one keeps its name.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source-answers/common.bash"
snapshots_source 300M
echo 1 >"$DATA/version" && take hourly-1
small_up --source "directory:$SNAPS/*"
must view job 0
echo 2 >"$DATA/version" && take hourly-2
echo 3 >"$DATA/version" && take hourly-3
must try_snap
must test "$(newest version)" = 3

lab kill source
must lab wipe source
must btrfs -q subvolume delete "$SNAPS/hourly-3"
control || must mv "$SNAPS/hourly-2" "$SNAPS/daily-2"
must lab start source
within 10 try_snap 15
got=$(newest version)
[ "$got" = 3 ] || bug "after version 3, a new job read '$got'; status: $(problems)"
held "no job went back"
