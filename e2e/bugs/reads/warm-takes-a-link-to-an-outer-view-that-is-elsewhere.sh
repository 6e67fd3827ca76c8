#!/bin/bash
# A job has the newest snapshot inside a view of an old pin, and binds the inner one at the source's path, so that its absolute links work. `warm` of such a link
# fetches the old pin's file, exits 0, and leaves the job's cold. In the control the view of the newest snapshot lies in no other.
# Promise (WARM1, WARM5): "A path in a view means that view's snapshot".
. "$(dirname "$0")/../lib.sh"
btrfs_source 300M
mkdir "$DATA/next" "$W/apart"
head -c 1M /dev/urandom >"$DATA/weights"
ln -s "$DATA/weights" "$DATA/model"
up --source "btrfs:$DATA" --catalogs 1 --stores 1 --workers 1 --rtt 2ms
must on worker-0 pin old >/dev/null
head -c 2M /dev/urandom | tee "$W/copy" >"$DATA/weights"
must snap >/dev/null
if control; then at=$W/apart; else at=$W/at/next; fi
nested() {
	on worker-0 run --pin old --at "$W/at" -- "$FARSNAP" run --pin new --read-timeout 3s --at "$at" -- \
		unshare -m sh -c "mount --bind '$at' '$DATA' && exec \"\$@\"" sh "$@"
}
[ "$(nested stat -Lc %s "$at/model")" = 2097152 ] || broken "the link doesn't lead to the newest file"
said=$(nested "$FARSNAP" warm "$at/model" 2>&1) || bug "warm refused a file that the job can read: $said"
must lab kill source
nested cmp "$at/model" "$W/copy" || bug "warm exited 0, and the job's file of 2 MiB is cold; it said: ${said//$'\n'/ }"
held "the file is hydrated"
