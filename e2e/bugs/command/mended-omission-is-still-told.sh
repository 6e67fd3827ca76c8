#!/bin/bash
# A later round mends an omission before any audit. A job on an earlier wrong snapshot must get errors all the same,
# also if the source is killed at once.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
for name in beside rewritten deleted killed; do mkdir -p "$DATA/a/$name" && echo 1 >"$DATA/a/$name/file"; done
mkdir "$DATA"/{a/created,bulk}
seq 100000 | (cd "$DATA/bulk" && xargs touch) # An audit outlasts a round.
command_up 24h
must view right 0
holds() { [ "$(find "$SNAPS" -mindepth 1 -maxdepth 1 | wc -l)" = "$1" ]; }

missed=
# mended NAME SCRIPT: the script runs in the file's directory.
mended() {
	echo 2 >"$DATA/a/$1/file"
	omit
	must view "$1" 0
	must try_snap
	(cd "$DATA/a/$1" && eval "$2")
	must on source snapshot >/dev/null
	[ "$1" != killed ] || { lab kill source && must lab start source; }
	within 70 refused "$1" || missed+=" $1"
	must try_snap
	must on worker-0 unmount "$W/$1" >/dev/null
}
# A read would start an audit by itself.
refused() { stat "$W/$1/a/$1/file" 2>&1 | grep -q 'Input/output error'; }
mended beside 'touch other'
mended rewritten 'echo 3 >file'
mended deleted 'rm file'
mended created 'touch other'
mended killed 'touch other'
[ -z "$missed" ] || bug "these views were never told:$missed"
[ "$(cat "$W"/right/a/*/file | xargs)" = "1 1 1 1" ] || bug "a right snapshot got errors"
within 120 holds 2 || bug "audited snapshots stay held: $(ls "$SNAPS")"
held "each view was told"
