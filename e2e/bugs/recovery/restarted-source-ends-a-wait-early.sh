#!/bin/bash
# Directory driver. The catalog node restarts without its stores and takes a snapshot. The link is cut and the source restarts, and
# `snapshot --wait` then calls that snapshot applied. After a restore of the catalog node a new job gets the older one.
# Breaks TREE13. In the control the source doesn't restart.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
. "$(dirname "$0")/../source-answers/common.bash"
copies_source
echo 1 >"$DATA/version" && publish 1
small_up --source "directory:$COPIES/*"
[ "$(shown 0)" = 1 ] || broken "the first job"
back_up catalog-0
each kill store-0 store-1 catalog-0
each start catalog-0
echo 2 >"$DATA/version" && publish 2
! try_snap 12 || bug "without any store, $SAID"

must lab link cut >/dev/null
control || { each kill source && each start source; }
try_snap 15 || held "the source said: $SAID"
restore catalog-0
each start catalog-0 store-0 store-1
got=$(shown 0)
[ "${got:-2}" -ge 2 ] || bug "the source said \"$SAID\"; after the restore a new job got snapshot $got, though no store was restored"
held "the next job got ${got:-none, and waited}"
