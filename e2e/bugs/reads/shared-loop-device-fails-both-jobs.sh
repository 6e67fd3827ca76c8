#!/bin/bash
# Another job's failed read doesn't count (READ7). Two jobs of one user have one pin on a worker, and mount a SquashFS image from their view, so
# `mount` gives both one loop device. Part of the image is lost with a broken hold. Only the first job reads that part, and both fail.
# In the control the first job reads the image as a file. It needs squashfs-tools.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/images.bash"
start_with_an_image
cat >"$W/first.sh" <<'SH'
cd "$1" && mount -t squashfs -o loop,ro at/env.sqsh image && touch mounted || exit 9
until [ -e go ]; do sleep 0.1; done
cat "$2" >/dev/null
SH
cat >"$W/second.sh" <<'SH'
cd "$1" && mount -t squashfs -o loop,ro at/env.sqsh image && cat at/input >/dev/null && touch begun || exit 9
until [ -e ended ]; do sleep 0.1; done
cat at/input >result
SH
job() { LIMIT=90 on worker-0 run --pin sweep --at "$W/at" -- sh "$W/$1.sh" "$W" "${@:2}" 2>"$W/$1.said"; }
background job second
second=$!
must within 30 test -e "$W/begun"
background job first "$(control && echo at/env.sqsh || echo image/weights)"
first=$!
must within 30 test -e "$W/mounted"
lose_the_image
! wait $first || broken "the first job's read didn't fail"
sleep 4
touch "$W/ended"
wait $second || bug "the job whose reads all succeeded ended with $?: $(cat "$W/second.said")"
held "the second job's result is $(cat "$W/result")"
