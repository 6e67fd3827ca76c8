#!/bin/bash
# Directory driver, with no hold command. After a pause, the site's tool makes a copy and prunes the last, on which a job is pinned.
# The job gets EIO even for a file that the new copy has unchanged. The control prunes nothing.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
copies_source
echo same | tee "$DATA"/{early,late} >/dev/null
echo 1 >"$DATA/changed"
publish 1
small_up --source "directory:$COPIES/*"
must view job 0

echo 2 >"$DATA/changed" && touch -r "$COPIES/1/changed" "$DATA/changed"
publish 2
control || rm -r "$COPIES/1"
got=$(says "$W/job/early")
[ "$got" = same ] || bug "just after the pruning, an unchanged file gave: $got"
must try_snap
got=$(says "$W/job/late")
[ "$got" = same ] || bug "after the next snapshot, an unchanged file gave: $got"
got=$(says "$W/job/changed")
[[ $got = 1 ]] || { ! control && [[ $got = *"Input/output error" ]]; } || bug "the changed file gave: ${got:-no answer}"
[ "$(newest changed)" = 2 ] || bug "a new job read: $(newest changed)"
held "only the changed file was lost"
