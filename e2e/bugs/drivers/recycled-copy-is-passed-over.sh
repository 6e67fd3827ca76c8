#!/bin/bash
# Directory driver on plain copies that rotate. The oldest is hidden, brought up to date by rsync, and renamed to copy.0.
# If a file was only closed by chmod, the source passes the copy over in silence, and jobs still read it. Breaks TREE13, TREE14, DIR4.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source-answers/common.bash"
copies_source
echo secret >"$DATA/salaries"
rotate() {
	[ ! -d "$COPIES/copy.1" ] || if control; then rm -r "$COPIES/copy.1"; else mv "$COPIES/copy.1" "$COPIES/.new"; fi
	must rsync -a --delete "$DATA/" "$COPIES/.new"
	[ ! -d "$COPIES/copy.0" ] || mv "$COPIES/copy.0" "$COPIES/copy.1"
	finish "$COPIES/.new" "$COPIES/copy.0"
}
rotate
small_up --source "directory:$COPIES/*"
echo 2 >"$DATA/version"
rotate
must try_snap
must [ "$(newest version)" = 2 ]

chmod 600 "$DATA/salaries"
rotate
try_snap
try_snap
must view job 0
mode=$(stat -c %a "$W/job/salaries")
[ "$mode" = 600 ] || bug "the newest copy has mode 600, and a new job sees $mode; snapshot --wait said '$SAID'; status: $(problems)"
held "a new job sees mode 600"
