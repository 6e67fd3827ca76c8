#!/bin/bash
# Release c593eaaa has recorded a nested subvolume and a mount point as empty directories. Neither changes after the upgrade,
# so no diff brings them, and they stay empty. In the control both are excluded.
#   FARSNAP_LAST=PATH   that release, already built
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source-answers/gaps.bash"
NEW=$FARSNAP FARSNAP=${FARSNAP_LAST:-$W/old/farsnap}
[ -x "$FARSNAP" ] || { mkdir "$W/old" && git archive c593eaaa | tar -x -C "$W/old" && go build -C "$W/old" -o farsnap ./cmd/farsnap; } || broken "build c593eaaa"
next() { within 30 snap; }
CONTROL='' make_tree
must mount -t tmpfs tmpfs "$DATA/team/point"
must "$FARSNAP" lab up "$LAB" --interval 24h --store-capacity 1GB --source "btrfs:$DATA" --catalogs 1 --stores 1 --workers 1 --rtt 2ms >/dev/null
step "before the upgrade" team/sub= team/point=under
FARSNAP=$NEW
told=$(names doctor '"team/point", "team/sub"' && echo yes)
must lab kill all
must lab start all
if control; then
	exclude '"team"'
	step excluded team/sub= team/point=under
else
	step "after the upgrade" team/sub=EIO team/point=EIO .snapshots=
fi
[ "$told" = yes ] || bug "doctor didn't name them before the restart"
! grep -q 'scanning in full' "$LAB/logs/source.log" || bug "the tree was scanned again"
held "the first diff after the upgrade put them right"
