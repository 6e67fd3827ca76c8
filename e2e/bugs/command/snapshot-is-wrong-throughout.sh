#!/bin/bash
# A snapshot that changes fails the check at the open, which starts an audit. One with omissions below too many of its top's names gives errors throughout.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
mkdir -p "$DATA/a/b" "$DATA/other"
echo 1 | tee "$DATA/a/b/cold" >/dev/null
echo right >"$DATA/other/file"
command_up 24h
must view changed 0
for snapshot in "$SNAPS"/*; do
	btrfs property set -ts "$snapshot" ro false && echo 2 >"$snapshot/a/b/cold"
done 2>/dev/null # One may be on its way out.
within 30 fails "$W/changed/a/b/cold" || bug "a changed snapshot gave: $(says "$W/changed/a/b/cold")"
within 30 complains 'an audit has found' || bug "no audit followed: $(problems)"
within 30 shows a/b/cold 1 || bug "no snapshot mended it: $(problems)"
must on worker-0 unmount "$W/changed" >/dev/null

must mkdir "$DATA"/d{1..1500}
must try_snap
touch "$DATA"/d{1..1500}/new
omit
must view wrong 0
must cat "$W/wrong/other/file" >/dev/null
must on source verify --listing >/dev/null
within 70 fails "$W/wrong/other/file" || bug "a snapshot with 1,500 omissions still answers"
shows other/file right && shows d1500/new '' || bug "no snapshot mended it: $(problems)"
on worker-0 unmount "$W/wrong" >/dev/null || bug "the wrong view can't be unmounted"
must on source verify --listing >/dev/null
! complains 'an audit has found' || bug "a clean audit left: $(problems)"
held "both snapshots gave errors, and were mended"
