#!/bin/bash
# A pin that fits in the stores once "gets one copy of all that it would lose" (docs/internals/storage.md, DIR5, PIN1, B9). Between two tries it rests, for up to an hour, and
# has no next hold. The site makes a copy in which one more small file has changed, and then prunes the oldest, as its timer does. The source has just released
# the copy before, which the site still has, so the file is lost. In the control the site prunes only after the next try.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/restores.bash"
. "$(dirname "$0")/once.bash"
copies_source
fill "$DATA/large" 40M && fill "$DATA/small" && cp "$DATA/small" "$W/expected"
copy 1
up --source "directory:$COPIES/*" --catalogs 1 --stores 2 --workers 1 --rtt 2ms --store-capacity 100MiB 2>/dev/null # A user has 30 MiB of each.
must view job 0 --pin job
fill "$DATA/large" 1M && next 2
expire
must within 90 eval 'problems worker-0 | grep -q "evacuate snapshot 1.*share" && [ "$(kept)" = 40 ]'
must resting 14

fill "$DATA/small" && next 3
within 10 released 2
! control || must tried
rm -r "${COPIES:?}/1"
cmp -s "$COPIES/2/small" "$W/expected" || broken "the site should still have the file"
reads "$W/job/small" "$W/expected" || bug "the stores keep $(kept) MiB and have room for 60, and the site still has the file in copy 2, but the job got: $WHY"
held "the pin reads"
