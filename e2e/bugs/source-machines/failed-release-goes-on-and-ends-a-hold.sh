#!/bin/bash
# A pin keeps its hold (HOLD1, DIR8). The taker's `release` of hourly.1 is stalled behind ssh, which loses its connection and fails.
# The site rotates, and the release ends there. In the control ssh waits for it.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source/common.bash"
. "$(dirname "$0")/rotation.bash"
stalled_release
control || { must kill "$(ps -o pid=,comm= --ppid "$(pid source)" | awk '$2 == "setsid" { print $1 }')" && sleep 5; }
rotate
LIMIT=10 snap >/dev/null 2>&1
end_release
job_outlasts_pruning hourly.1 || bug "the pinned copy stayed unheld. The site pruned, and the job got: $WHY"
held "the pinned copy is held"
