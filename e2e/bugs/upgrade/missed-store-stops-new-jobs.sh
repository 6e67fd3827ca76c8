#!/bin/bash
# One of three stores isn't restarted in the upgrade from d25255d, and runs on. Every new job waits, though the changelog asks only that it be up.
# `status` says to start that store or to retire it as dead, and not to upgrade it. Breaks OPS1 and CAT17. The control restarts it too.
#   FARSNAP_OLD=PATH   d25255d, already built
# shellcheck disable=SC2317
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../operator/common.bash"
NEW=$FARSNAP FARSNAP=${FARSNAP_OLD:-$W/old/farsnap}
[ -x "$FARSNAP" ] || { mkdir "$W/old" && git archive d25255d | tar -x -C "$W/old" && go build -C "$W/old" -o farsnap ./cmd/farsnap; } || broken "build d25255d"
btrfs_source
echo 1 >"$DATA/version"
describe "$DATA" && node c1 11 "$CATALOG" && node s1 21 "$STORE" && node s2 22 "$STORE" && node s3 23 "$STORE" && worker w1
init && deploy source c1 s1 s2 s3 w1
must at w1 wait >/dev/null
must within 30 well c1

use_new
nodes=(c1 s1 s2)
! control || nodes+=(s3)
stop source && start source
stop "${nodes[@]}" && start "${nodes[@]}"
stop w1 && start w1
LIMIT=40 at w1 run --at "$W/at" -- true 2>/dev/null && held "a job starts"
problems c1 | grep -qiE 'upgrade|release' && held "new jobs wait, and status says: $(problems c1)"
bug "no job starts in 40 s; s3 is $(at c1 status --json | jq -r '.nodes[] | select(.name == "s3") | .state'), and status says: $(problems c1)"
