#!/bin/bash
# A job has the newest snapshot at `next` in a view of an old pin, which is at the source's path. An absolute link in the inner view leads below its own mount
# point. `warm` of the link fetches that view's `next/weights`, exits 0, and leaves the job's file cold. In the control the path begins in the outer view.
# Promise (WARM1, WARM5): "A path in a view means that view's snapshot".
. "$(dirname "$0")/../lib.sh"
btrfs_source 300M
mkdir "$DATA/next"
echo line >"$DATA/next/weights"
ln -s "$DATA/next/weights" "$DATA/model"
up --source "btrfs:$DATA" --catalogs 1 --stores 1 --workers 1 --rtt 2ms
must on worker-0 pin old >/dev/null
head -c 1M /dev/urandom >"$DATA/weights"
must snap >/dev/null
if control; then link=$DATA/model; else link=$DATA/next/model; fi
nested() { on worker-0 run --pin old --at "$DATA" -- "$FARSNAP" run --pin new --read-timeout 3s --at "$DATA/next" -- "$@"; }
[ "$(nested stat -Lc %s "$link")" = 1048576 ] || broken "the link doesn't lead to the newest file"
said=$(nested "$FARSNAP" warm "$link" 2>&1) || bug "warm refused a file that the job can read: $said"
must lab kill source
nested cat "$link" >/dev/null || bug "warm exited 0, and the job's file of 1 MiB is cold; it said: ${said//$'\n'/ }"
held "the file is hydrated"
