#!/bin/bash
# Directory driver on mounted snapshots whose names rotate. The site takes one while source.dir is lost. The source recovers and never
# adopts it, yet `snapshot --wait` succeeds and `status` has no problem. Breaks DIR1, TREE14. In the control the source only restarts.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source-answers/common.bash"
. "$(dirname "$0")/mounts.bash"
image 1 && show 1 hourly.0
small_up --source "directory:$COPIES/*"

lab kill source
control || must lab wipe source
image 2 && hide hourly.0 && show 1 hourly.1 && show 2 hourly.0
must lab start source
adopted() { try_snap 15 && [ "$(newest version)" = 2 ]; }
within 30 adopted || bug "a new job got version $(newest version) of 2; the source said: $SAID; status: $(problems)"
held "the newest snapshot was adopted"
