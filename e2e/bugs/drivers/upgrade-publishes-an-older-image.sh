#!/bin/bash
# Directory driver on squashfs images that are mounted at 1, 2 and 3. After an upgrade from d25255d the source publishes image 2, though
# jobs have seen 3. Breaks B2, TREE4, DIR1. In the control the site restarts and stays on that release.
#   FARSNAP_OLD=PATH   the earlier release, already built. 0640bcf shows it too
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source-answers/common.bash"
NEW=$FARSNAP FARSNAP=${FARSNAP_OLD:-$W/old/farsnap}
[ -x "$FARSNAP" ] || { mkdir "$W/old" && git archive d25255d | tar -x -C "$W/old" && go build -C "$W/old" -o farsnap ./cmd/farsnap; } || broken "build d25255d"
copies_source
for n in 1 2 3; do
	sleep 1.1
	echo $n >"$DATA/version"
	must mksquashfs "$DATA" "$W/$n.img" -quiet -no-progress -processors 1
	mkdir "$COPIES/$n" && must mount -o loop,ro "$W/$n.img" "$COPIES/$n"
done
small_up --source "directory:$COPIES/*"
must test "$(newest version)" = 3

lab kill all
control || { FARSNAP=$NEW && state_keeping "$LAB/source.toml"; }
must lab start all
within 30 try_snap 15
got=$(newest version)
[ "$got" = 3 ] || bug "jobs saw version 3, and then $got; status: $(problems)"
held "no job went back"
