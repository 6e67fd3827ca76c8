#!/bin/bash
# The read of a process that has outlived its job doesn't count (READ7). A job mounts a SquashFS image from its view, leaves a process behind,
# and ends well. That process then meets a part that is lost with a broken hold, and the user's other job on the pin, which read nothing, is killed.
# In the control the process reads the image as a file. It needs squashfs-tools.
. "$(dirname "$0")/apart.bash"
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/images.bash"
start_with_an_image
cat >"$W/first.sh" <<'SH'
cd "$1" && mount -t squashfs -o ro,loop at/env.sqsh image && test -e image/weights || exit 9
timeout 60 sh -c 'until [ -e go ]; do sleep 0.1; done; dd if="$0" of=/dev/null bs=4k skip=6000 count=1; echo $? >status' "$2" >/dev/null 2>&1 &
SH
cat >"$W/second.sh" <<'SH'
cd "$1" && touch begun || exit 9
until [ -e ended ]; do sleep 0.1; done
SH
job() { LIMIT=90 on worker-0 run --pin sweep --at "$W/at" -- sh "$W/$1.sh" "$W" "${@:2}" 2>"$W/$1.said"; }
background job second
second=$!
must within 30 test -e "$W/begun"
must job first "$(control && echo at/env.sqsh || echo image/weights)"
lose_the_image
must within 40 test -s "$W/status"
[ "$(cat "$W/status")" != 0 ] || broken "the leftover process's read didn't fail"
touch "$W/ended"
wait $second || bug "the job that read nothing ended with $?: $(cat "$W/second.said")"
held "the other job succeeded"
