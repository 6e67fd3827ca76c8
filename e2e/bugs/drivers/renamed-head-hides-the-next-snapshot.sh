#!/bin/bash
# Directory driver. The head gets a name that sorts as newer, source.dir is lost, and the site takes a snapshot. The source never
# adopts it, yet `snapshot --wait` succeeds and `status` has no problem. Breaks DIR1, TREE14. In the control the head keeps its name.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source-answers/common.bash"
snapshots_source 300M
echo 1 >"$DATA/version" && take hourly-1
small_up --source "directory:$SNAPS/*"
must view job 0
echo 2 >"$DATA/version" && take hourly-2
must try_snap
control || must mv "$SNAPS/hourly-2" "$SNAPS/keep-2026-01-08"

lab kill source
must lab wipe source
echo 3 >"$DATA/version" && take hourly-3
must lab start source
adopted() { try_snap 15 && [ "$(newest version)" = 3 ]; }
within 20 adopted || bug "a new job got version $(newest version) of 3; the source said: $SAID; status: $(problems)"
held "the newest snapshot was adopted"
