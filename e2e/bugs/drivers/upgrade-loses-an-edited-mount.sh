#!/bin/bash
# Directory driver on mounted snapshots. One file of a pinned one is changed, and the site is upgraded from d25255d. The source no longer knows
# the snapshot, so cold reads of its other files wait. Breaks PIN1, READ2. In the control the site restarts and stays on that release.
#   FARSNAP_OLD=PATH   the earlier release, already built
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source-answers/common.bash"
. "$(dirname "$0")/mounts.bash"
NEW=$FARSNAP FARSNAP=${FARSNAP_OLD:-$W/old/farsnap}
[ -x "$FARSNAP" ] || { mkdir "$W/old" && git archive d25255d | tar -x -C "$W/old" && go build -C "$W/old" -o farsnap ./cmd/farsnap; } || broken "build d25255d"
echo secret >"$W/live/other"
image 1 && show 1 1
# A loop device can be remounted for writing only if it began so, and `mount` would use the first image's again.
hide 1 && must cp "$W/1.img" "$W/writable.img" && must mount -o loop "$W/writable.img" "$COPIES/1" && must mount -o remount,ro "$COPIES/1"
small_up --source "directory:$COPIES/*"
must on worker-0 pin job >/dev/null
image 2 && show 2 2
must try_snap

must mount -o remount,rw "$COPIES/1" && must chmod 600 "$COPIES/1/other" && must mount -o remount,ro "$COPIES/1"
lab kill all
control || { FARSNAP=$NEW && state_keeping "$LAB/source.toml"; }
must lab start all
must view job 0 --pin job
got=$(says "$W/job/version")
[ "$got" = 1 ] || bug "the job got: ${got:-no answer in 30 s}; status: $(problems)"
held "the job read the file that wasn't changed"
