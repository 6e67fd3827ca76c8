#!/bin/bash
# The read of a process that has outlived its job doesn't count (READ7). As leftover-process-with-an-image-kills-another-job.sh, but the image has a second name, a hard link.
# The agent knows the failed file by that one, and so finds no device. In the control it has one name. It needs squashfs-tools.
. "$(dirname "$0")/apart.bash"
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/images.bash"
start_with_an_image
control || must ln "$DATA/env.sqsh" "$DATA/current.sqsh"
must snap >/dev/null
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
must job first image/weights
rm -f "$DATA/env.sqsh" "$DATA/current.sqsh"
must snap >/dev/null
must on source holds break 2 >/dev/null
touch "$W/go"
must within 40 test -s "$W/status"
[ "$(cat "$W/status")" != 0 ] || broken "the leftover process's read didn't fail"
touch "$W/ended"
wait $second || bug "the job that read nothing ended with $?: $(cat "$W/second.said")"
held "the other job succeeded"
