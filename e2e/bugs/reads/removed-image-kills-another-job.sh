#!/bin/bash
# Another job's failed read doesn't count (READ7). Two jobs of one user have one pin on a worker. The first mounts a SquashFS image from its
# writable view, and removes the file there. Part of the image is lost with a broken hold. Only the first job reads that part, and only it may fail,
# though the device's file is now "env.sqsh (deleted)". The control removes nothing. It needs squashfs-tools.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/images.bash"
start_with_an_image
cat >"$W/first.sh" <<'SH'
cd "$1" && mount -t squashfs -o ro,loop at/env.sqsh image && test -e image/weights && "$2" at/env.sqsh && touch mounted || exit 9
until [ -e go ]; do sleep 0.1; done
cat image/weights >/dev/null
SH
cat >"$W/second.sh" <<'SH'
cd "$1" && cat at/input >/dev/null && touch begun || exit 9
until [ -e ended ]; do sleep 0.1; done
cat at/input >result
SH
job() { LIMIT=90 on worker-0 run --pin sweep --writable --at "$W/at" -- sh "$W/$1.sh" "$W" "${@:2}" 2>"$W/$1.said"; }
background job second
second=$!
within 20 test -e "$W/begun" || broken "$(cat "$W/second.said")"
background job first "$(control && echo true || echo rm)"
first=$!
within 20 test -e "$W/mounted" || broken "$(cat "$W/first.said")"
lose_the_image
! wait $first || broken "the first job's read didn't fail"
sleep 4
touch "$W/ended"
wait $second || bug "the job whose reads all succeeded ended with $?: $(cat "$W/second.said")"
held "the second job's result is $(cat "$W/result")"
