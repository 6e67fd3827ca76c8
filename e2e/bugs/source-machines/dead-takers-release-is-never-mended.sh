#!/bin/bash
# After a handover a pin keeps its hold, whether the old taker is up, paused or dead (TEAM5, HOLD1). The taker dies while its `release` of hourly.1
# is stalled behind ssh. The operator hands over, the site rotates, and the release ends. In the control it ends before the rotation.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source/common.bash"
. "$(dirname "$0")/rotation.bash"
stalled_release
must lab kill source
must on reader-0 handover >/dev/null
! control || end_release
rotate
LIMIT=10 on reader-0 snapshot --wait >/dev/null 2>&1
end_release
job_outlasts_pruning hourly.1 || bug "the pinned copy stayed unheld while the old taker was down. The site pruned, and the job got: $WHY"
held "the pinned copy is held"
