#!/bin/bash
# After a failed read `run` never exits 0 (READ4). Two jobs of one user and pin mount a SquashFS image from their view, so `mount` gives
# both one loop device. The second keeps only an overlay on it, as a container does. Part of the image is lost with a broken hold.
# The first job reads that part, and ends. The second then reads it too, and exits 0: suspects (agent/loops.go) finds no device of
# its own, and takes the read for one of the ended job's last. In the control the first job reads nothing. It needs squashfs-tools.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/images.bash"
start_with_an_image
cat >"$W/first.sh" <<'SH'
cd "$1" && mount -t squashfs -o ro,loop at/env.sqsh image && test -e image/weights && touch mounted || exit 9
until [ -e go ]; do sleep 0.1; done
cat "$2" >/dev/null
SH
cat >"$W/second.sh" <<'SH'
cd "$1" && mount -t squashfs -o ro,loop at/env.sqsh image && mount -t overlay -o lowerdir=empty:image overlay root && umount image || exit 9
test -e root/weights && touch begun || exit 9
until [ -e ended ]; do sleep 0.1; done
cat root/weights | wc -c >result
SH
job() { LIMIT=90 on worker-0 run --pin sweep --at "$W/at" -- sh "$W/$1.sh" "$W" "${@:2}" 2>"$W/$1.said"; }
background job second
second=$!
must within 30 test -e "$W/begun"
background job first "$(control && echo /dev/null || echo image/weights)"
first=$!
must within 30 test -e "$W/mounted"
lose_the_image
! wait $first || control || broken "the first job's read didn't fail"
sleep 4
touch "$W/ended"
wait $second || held "the second job ended with $?: $(cat "$W/second.said")"
[ "$(cat "$W/result")" -lt $((32 << 20)) ] || broken "the second job's read didn't fail"
bug "the second job read $(cat "$W/result") of $((32 << 20)) bytes, and exited 0: $(cat "$W/second.said")"
