#!/bin/bash
# Another job's failed read doesn't count (READ7). A job reads an ext4 image from its view while the link is cut, and its reader is killed. Its loop device
# still waits, and that read fails later, with a broken hold. The user's other job on the pin, which read nothing, is killed. In the control the job reads the image as a file.
. "$(dirname "$0")/../lib.sh"
btrfs_source 300M
mkdir "$W/files" "$W/image"
head -c 32M /dev/urandom >"$W/files/weights"
must mkfs.ext4 -q -O ^has_journal -d "$W/files" "$DATA/env.img" 48M >/dev/null
up --source "btrfs:$DATA" --catalogs 1 --stores 1 --workers 1 --rtt 5ms
cat >"$W/first.sh" <<'SH'
cd "$1" && mount -t ext4 -o ro,loop at/env.img image && test -e image/weights && touch mounted || exit 9
until [ -e cut ]; do sleep 0.1; done
dd if="$2" of=/dev/null bs=4k skip=6000 count=1 &
echo $! >reader
wait
SH
cat >"$W/second.sh" <<'SH'
cd "$1" && touch begun || exit 9
until [ -e ended ]; do sleep 0.1; done
SH
job() { LIMIT=90 on worker-0 run --pin sweep --at "$W/at" -- sh "$W/$1.sh" "$W" "${@:2}" 2>"$W/$1.said"; }
background job second
second=$!
must within 30 test -e "$W/begun"
background job first "$(control && echo at/env.img || echo image/weights)"
first=$!
must within 30 test -e "$W/mounted"
must lab link cut >/dev/null
touch "$W/cut"
must within 30 test -s "$W/reader"
waits() { grep -qs folio_wait "/proc/$(cat "$W/reader")/wchan"; }
must within 30 waits
must kill -9 "$(cat "$W/reader")"
within 10 gone $first # Its last process may wait for the unmount.
rm "$DATA/env.img"
must on source snapshot >/dev/null
lose() { on source holds break 1 >/dev/null; }
must within 20 lose
must lab link heal >/dev/null
within 15 gone $second
touch "$W/ended"
wait $second || bug "the job that read nothing ended with $?: $(grep failed "$W/second.said")"
held "the other job succeeded"
