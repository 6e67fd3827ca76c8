#!/bin/bash
# A site's only catalog node is cut off and replaced, but runs on, and lets a live pin lapse. The source restarts, and the old node
# reaches it first, but no store. Breaks PIN1, PIN9, HOLD1. In the control the old node stays away.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../recovery/common.bash"
. "$(dirname "$0")/replaced.bash"
fill && cp "$DATA/file" "$W/expected" && publish 2
must view job 0 --pin job
fill && publish 3

each pause catalog-0
each kill $STORES worker-0
# shellcheck disable=SC2086
replace_catalog $STORES
[ "$(shown 0)" = 3 ] || broken "no job starts at the new node"
must within 90 is source 'all(.reasons | index("unconfirmed") | not)' holds
each kill source
control || each resume catalog-0
sleep 20
kill -STOP "$NEW"
each start source
sleep 4
kill -CONT "$NEW"
sleep 4
judge_the_pin
