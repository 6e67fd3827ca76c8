#!/bin/bash
# Another job's failed read doesn't count (READ7). A job reads an ext4 image from its view while the link is cut, and its reader is killed. Its loop device
# still waits, and that read fails later, with a broken hold. The user's other job on the pin, which read nothing, is killed. In the control the job reads the image as a file.
. "$(dirname "$0")/apart.bash"
. "$(dirname "$0")/../lib.sh"
btrfs_source 300M
mkdir "$W/files" "$W/image"
head -c 32M /dev/urandom >"$W/files/weights"
must mkfs.ext4 -q -O ^has_journal -d "$W/files" "$DATA/env.img" 48M >/dev/null
up --source "btrfs:$DATA" --catalogs 1 --stores 1 --workers 1 --rtt 5ms
cat >"$W/first.sh" <<'SH'
cd "$1" && mount -t ext4 -o ro,loop at/env.img image && test -e image/weights && device=$(findmnt -no SOURCE image) || exit 9
echo "/sys/class/block/${device#/dev/}" >device && echo $PPID $(ps -o pid= --ppid $PPID) >processes && readlink /proc/self/ns/mnt >namespace && touch mounted
until [ -e cut ]; do sleep 0.1; done
dd if="$2" of=/dev/null bs=4k skip=6000 count=1 &
echo $! >reader
wait
SH
cat >"$W/second.sh" <<'SH'
cd "$1" && touch begun || exit 9
until [ -e ended ]; do sleep 0.1; done
SH
job() { LIMIT=600 on worker-0 run --pin sweep --at "$W/at" -- sh "$W/$1.sh" "$W" "${@:2}" 2>"$W/$1.said"; }
background job second
second=$!
must within 90 test -e "$W/begun"
background job first "$(control && echo at/env.img || echo image/weights)"
must within 90 test -e "$W/mounted"
must lab link cut >/dev/null
touch "$W/cut"
must within 90 test -s "$W/reader"
device=$(cat "$W/device")
attachment=$(cat "$device/diskseq")
busy() { grep -qs '[1-9]' "$device/inflight" && grep -qsx "$attachment" "$device/diskseq"; }
waits() { grep -qs folio_wait "/proc/$(cat "$W/reader")/wchan" && { control || busy; }; }
must within 90 waits
must kill -9 "$(cat "$W/reader")"
# The last of the job's processes waits for the unmount, but has left its namespace by then.
left() { for id in $(cat "$W/processes" "$W/reader"); do ! readlink "/proc/$id/ns/mnt" | grep -qxFf "$W/namespace" || return; done; }
must within 90 left
control || must busy
rm "$DATA/env.img"
must on source snapshot >/dev/null
lose() { on source holds break 1 >/dev/null; }
must within 90 lose
must lab link heal >/dev/null
answered() { ! busy; }
must within 120 answered
! control || sleep 5
touch "$W/ended"
wait $second || bug "the job that read nothing ended with $?: $(grep failed "$W/second.said")"
held "the other job succeeded"
