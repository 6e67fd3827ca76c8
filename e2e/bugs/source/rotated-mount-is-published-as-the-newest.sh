#!/bin/bash
# Publishing an unchanged snapshot again does nothing, and it may be rotated within its folder (DIR13, SRC2). A site's block snapshots are mounted at
# hourly.0 and hourly.1, and its script publishes each name after a rotation. New jobs must not go back. In the control the names don't rotate.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
SNAPS=$W/snaps
disk "$W/live" 16M
take() {
	echo "$1" >"$W/live/version"
	must fsfreeze -f "$W/live" && cp "$W/live.img" "$W/$1.img"
	fsfreeze -u "$W/live"
}
show() { mkdir -p "$SNAPS/$2" && must mount -o loop,ro "$W/$1.img" "$SNAPS/$2"; }
sees() { on worker-0 run --at "$W/at" -- cat "$W/at/version"; }
if control; then first=hourly.1; else first=hourly.0; fi
take 1 && show 1 $first && seal "$SNAPS/$first"
small_up --source "directory:$SNAPS/*"

must within 10 umount "$SNAPS/$first" && show 1 hourly.1
take 2 && show 2 hourly.0 && seal "$SNAPS/hourly.0"
must snap >/dev/null
[ "$(sees)" = 2 ] || broken "the second snapshot wasn't adopted"
seal "$SNAPS/hourly.1"
snap >/dev/null 2>&1
[ "$(sees)" = 2 ] || bug "after version 2, a new job sees version $(sees); status says '$(problems)'"
held "new jobs stay on the newest"
