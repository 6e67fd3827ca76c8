#!/bin/bash
# After a late `release` the new taker holds again what it hit (TEAM5, HOLD1). The old taker is paused, its release of hourly.1 ends
# after a rotation, and the site rotates once more before that taker resumes. In the control it resumes before that.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source/common.bash"
. "$(dirname "$0")/rotation.bash"
stalled_release
must lab pause source
must on reader-0 handover >/dev/null
rotate
must on reader-0 snapshot --wait >/dev/null
end_release
! control || { must lab resume source && must within 20 site_holds "$COPIES/hourly.1"; }
rotate
must on reader-0 snapshot --wait >/dev/null
must lab resume source
job_outlasts_pruning hourly.2 || bug "the new taker held another copy again. The site pruned, and the job got: $WHY"
held "the pinned copy is held"
