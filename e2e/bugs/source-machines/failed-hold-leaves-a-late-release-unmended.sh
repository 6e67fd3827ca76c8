#!/bin/bash
# After a late `release` the new taker holds that name again (TEAM5, HOLD1). The site's `hold` fails for the 3 s after that release,
# as ssh does while a server comes back. In the control it works.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source/common.bash"
. "$(dirname "$0")/rotation.bash"
stalled_release
must on reader-0 handover >/dev/null
rotate
must on reader-0 snapshot --wait >/dev/null
control || touch "$W/refuse"
end_release
sleep 3
rm -f "$W/refuse"
said=$(problems reader-0)
job_outlasts_pruning hourly.1 || bug "the failed hold wasn't repeated, and status had the problems '$said'. The site pruned, and the job got: $WHY"
held "the pinned copy is held"
