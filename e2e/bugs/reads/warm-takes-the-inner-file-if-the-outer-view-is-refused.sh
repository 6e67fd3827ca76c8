#!/bin/bash
# A job has the newest snapshot in a view of an old pin, which is at the source's path. An absolute link in the inner view leads to the old pin's file. `warm --pin`
# may not open that view, so it fetches the inner one's file, exits 0, and leaves the job's cold. The control has no --pin.
# Promise (WARM1, WARM5): "a link may also lead out to the view around it".
. "$(dirname "$0")/../lib.sh"
btrfs_source 300M
mkdir "$DATA/next"
head -c 1M /dev/urandom | tee "$W/copy" >"$DATA/weights"
ln -s "$DATA/weights" "$DATA/model"
up --source "btrfs:$DATA" --catalogs 1 --stores 1 --workers 1 --rtt 2ms
must on worker-0 pin old >/dev/null
head -c 2M /dev/urandom >"$DATA/weights"
must snap >/dev/null
if control; then flags=(); else flags=(--pin new); fi
nested() { on worker-0 run --pin old --read-timeout 3s --at "$DATA" -- "$FARSNAP" run --pin new --at "$DATA/next" -- "$@"; }
[ "$(nested stat -Lc %s "$DATA/next/model")" = 1048576 ] || broken "the link doesn't lead to the old file"
said=$(nested "$FARSNAP" warm "${flags[@]}" "$DATA/next/model" 2>&1) || held "warm failed: $said"
must lab kill source
nested cmp "$DATA/next/model" "$W/copy" || bug "warm exited 0, and the job's file of 1 MiB is cold; it said: ${said//$'\n'/ }"
held "the file is hydrated"
