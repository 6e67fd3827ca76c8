#!/bin/bash
# An audit finds 1,500 omissions, while two older snapshots are out of sight. Only jobs on wrong snapshots may get errors.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
mkdir -p "$DATA"/a/{many,one} "$W/empty"
echo 1 | tee "$DATA"/a/{right,one/edited} >/dev/null
command_up 24h
last_hold() { find "$SNAPS" -mindepth 1 -maxdepth 1 | sort | tail -n 1; }
must try_snap
must view seen 0
must try_snap
must view unseen 0
hidden=("$(last_hold)")
echo 2 >"$DATA/a/one/edited"
omit
must view unseen-wrong 0
hidden+=("$(last_hold)")
seq 1500 | (cd "$DATA/a/many" && xargs touch)
omit
must view wrong 0

for hold in "${hidden[@]}"; do must mount --bind "$W/empty" "$hold"; done
on source verify --listing >/dev/null 2>&1
must within 30 complains 'an audit has found'
must umount "${hidden[@]}"
must within 70 fails "$W/wrong/a/many/1500"
[ "$(says "$W/wrong/a/right")" = 1 ] || bug "a right file beside 1,500 wrong ones gave: $(says "$W/wrong/a/right")"
for view in seen unseen; do
	[ "$(says "$W/$view/a/one/edited")" = 1 ] || bug "a right snapshot gave: $(says "$W/$view/a/one/edited")"
done
refused() { stat "$W/unseen-wrong/a/one/edited" 2>&1 | grep -q 'Input/output error'; } # A read would start an audit by itself.
within 70 refused || bug "a wrong snapshot that was out of sight was never looked at"
[ "$(says "$W/unseen-wrong/a/right")" = 1 ] || bug "its right file gave: $(says "$W/unseen-wrong/a/right")"
held "only the wrong snapshots gave errors"
