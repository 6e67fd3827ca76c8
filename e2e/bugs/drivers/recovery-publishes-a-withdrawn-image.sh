#!/bin/bash
# Directory driver on numbered squashfs images. The site withdraws image 2 by making image 3 from the earlier tree. After a loss of source.dir
# the source publishes image 2 again. Breaks B2, TREE4, DIR1. In the control the source only restarts.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source-answers/common.bash"
copies_source
# release NUMBER TREE: mounts an image of it among the matches.
release() {
	must mksquashfs "$DATA/$2" "$W/$1.img" -quiet -no-progress -processors 1
	mkdir "$COPIES/$1" && must mount -o loop,ro "$W/$1.img" "$COPIES/$1" && seal "$COPIES/$1"
}
for tree in good bad; do mkdir "$DATA/$tree" && echo $tree >"$DATA/$tree/version" && sleep 1.1; done
release 1 good
small_up --source "directory:$COPIES/*"
release 2 bad && must try_snap
release 3 good && must try_snap
must test "$(newest version)" = good

lab kill source
control || must lab wipe source
must lab start source
within 30 try_snap 15
try_snap 15
got=$(newest version)
[ "$got" = good ] || bug "after image 3, which says 'good', a new job read '$got'; status: $(problems)"
held "no job went back"
