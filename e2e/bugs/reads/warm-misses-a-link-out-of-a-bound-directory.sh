#!/bin/bash
# A job binds a directory of the newest snapshot at its place in a view of an old pin. A relative link there leads out to the old pin's file. `warm` of the link
# fetches the newest file, exits 0, and leaves the job's cold. In the control the link is absolute.
# Promise (WARM1, WARM5): "A path in a view means that view's snapshot", and "a link may also lead out to the view around it".
. "$(dirname "$0")/../lib.sh"
btrfs_source 300M
mkdir "$DATA/p"
head -c 1M /dev/urandom | tee "$W/copy" >"$DATA/weights"
if control; then to=$DATA; else to=..; fi
ln -s "$to/weights" "$DATA/p/model"
up --source "btrfs:$DATA" --catalogs 1 --stores 1 --workers 1 --rtt 2ms
must on worker-0 pin old >/dev/null
head -c 2M /dev/urandom >"$DATA/weights"
must snap >/dev/null
nested() {
	on worker-0 run --pin old --read-timeout 3s --at "$DATA" -- "$FARSNAP" run --pin new --at "$W/at" -- \
		unshare -m sh -c "mount --bind '$W/at/p' '$DATA/p' && exec \"\$@\"" sh "$@"
}
[ "$(nested stat -Lc %s "$DATA/p/model")" = 1048576 ] || broken "the link doesn't lead to the old file"
said=$(nested "$FARSNAP" warm "$DATA/p/model" 2>&1) || bug "warm refused a file that the job can read: $said"
must lab kill source
nested cmp "$DATA/p/model" "$W/copy" || bug "warm exited 0, and the job's file of 1 MiB is cold; it said: ${said//$'\n'/ }"
held "the file is hydrated"
