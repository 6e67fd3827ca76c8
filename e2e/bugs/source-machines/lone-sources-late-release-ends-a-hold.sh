#!/bin/bash
# A pin keeps its hold (HOLD1, DIR8). A source of one machine is restarted while its `release` of hourly.1 is stalled behind ssh.
# The site rotates, and the release ends. In the control the source isn't restarted.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source/common.bash"
. "$(dirname "$0")/rotation.bash"
small_up() { up --catalogs 1 --stores 2 --workers 1 --rtt 5ms "${@:1:2}"; } # no reader
stalled_release
control || { must lab kill source && must lab start source && sleep 3; }
rotate
LIMIT=10 snap >/dev/null 2>&1
end_release
job_outlasts_pruning hourly.1 || bug "the pinned copy stayed unheld. The site pruned, and the job got: $WHY"
held "the pinned copy is held"
