#!/bin/bash
# Release c593eaaa has adopted a copy with a mount in it, and the copy has been altered since. It can't be adopted
# afresh, so after the upgrade the mount still shows as empty. The control alters nothing.
#   FARSNAP_LAST=PATH   that release, already built
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source-answers/common.bash"
NEW=$FARSNAP FARSNAP=${FARSNAP_LAST:-$W/old/farsnap}
[ -x "$FARSNAP" ] || { mkdir "$W/old" && git archive c593eaaa | tar -x -C "$W/old" && go build -C "$W/old" -o farsnap ./cmd/farsnap; } || broken "build c593eaaa"
copies_source
mkdir -p "$DATA/dir/point" && echo first | tee "$DATA"/{file,dir/edited} >/dev/null
must cp -a "$DATA" "$COPIES/.new"
must mount -t tmpfs tmpfs "$COPIES/.new/dir/point"
touch "$COPIES/.new/dir/point/inner"
sleep 0.05
must mv "$COPIES/.new" "$COPIES/1"
must "$FARSNAP" lab up "$LAB" --interval 24h --store-capacity 1GB --source "directory:$COPIES/*" --catalogs 1 --stores 2 --workers 1 --rtt 2ms >/dev/null
is_refused() { on worker-0 run --at "$W/at" -- ls "$W/at/dir/point" 2>&1 | grep -q 'Input/output error'; }
! is_refused || broken "c593eaaa refuses the mount"

FARSNAP=$NEW
state_keeping "$LAB/source.toml"
control || { echo altered >"$COPIES/1/dir/edited" && mkdir "$COPIES/1/dir/added"; }
must lab kill all
must lab start all
within 30 is_refused || bug "after the upgrade, the mount still shows as empty"
[ "$(newest file)" = first ] || bug "another file gives: $(newest file)"
held "the mount gives an error"
