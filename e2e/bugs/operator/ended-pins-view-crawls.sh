#!/bin/bash
# A job's pin is ended while the site still has its snapshot. The job gets no ESTALE and no message. It goes on at half a second a read,
# waiting for a reading list that the agent no longer asks for. Breaks PIN10 and BURST1. The control leaves the pin alone.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source
files "$DATA/d" 150 300000
describe "$DATA" && node n1 11 "$BOTH" && worker w1
init && deploy source n1 w1
must at w1 wait >/dev/null
must at w1 warm d >/dev/null 2>&1
must mount_at job w1 --pin job

control || must at w1 unpin job
sleep 3
timeout -s KILL 40 cat "$W"/job/d/* 2>"$W/why" | wc -c >"$W/bytes"
! grep -q 'Stale file handle' "$W/why" || held "the view gives ESTALE"
[ "$(cat "$W/bytes")" = 45000000 ] || bug "with no error, the view read only $(cat "$W/bytes") of 45000000 hydrated bytes in 40 s. Status: [$(problems w1)]"
held "the view reads at its usual speed"
