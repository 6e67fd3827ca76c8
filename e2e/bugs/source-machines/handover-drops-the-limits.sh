#!/bin/bash
# What `limit` sets lasts until the source restarts, and all machines share it (LINK12, TEAM8). The link is capped at 8 Mbit/s,
# and the operator later hands over; no process restarts. In the control there is no handover.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source/common.bash"
copies_source
fill "$DATA/file" 40M && publish 1001
small_up --source "directory:$COPIES/*" --readers 1
must within 30 all_have 1
must view job 0
must on source limit --link 8Mbit --weight train=4 >/dev/null
limits() { on reader-0 limit --json | jq -c .; }
capped() { [[ $(limits) == *:1000000,*train* ]]; }
must within 10 capped
control || must on reader-0 handover >/dev/null
sleep 3
! reads "$W/job/file" "$DATA/file" 15 || bug "40 MB crossed in under 15 s, where the cap allows 15 MB; the limits are $(limits)"
capped || bug "the limits are $(limits)"
held "the cap stayed"
