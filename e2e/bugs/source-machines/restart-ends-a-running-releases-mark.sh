#!/bin/bash
# A pin keeps its hold (HOLD1, DIR8). The taker is restarted while its `release` of hourly.1 is stalled behind ssh.
# The site rotates, and the release ends. In the control it ends before the rotation.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source/common.bash"
. "$(dirname "$0")/rotation.bash"
stalled_release
must lab kill source
must lab start source
must on reader-0 handover >/dev/null
! control || end_release
sleep 3
rotate
LIMIT=10 on reader-0 snapshot --wait >/dev/null 2>&1
end_release
job_outlasts_pruning hourly.1 || bug "both machines are up, but the pinned copy stayed unheld. The site pruned, and the job got: $WHY"
held "the pinned copy is held"
