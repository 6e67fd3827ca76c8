#!/bin/bash
# After a failed read `run` never exits 0 (READ4). One job mounts a SquashFS image from its view, and leaves an idle process behind. The user's other job on the pin
# mounts it too, and so gets the same loop device. It lays an overlay on the image, and chroots to a directory in that, so its mount table shows neither.
# It meets a part that is lost with a broken hold, and exits 0, since the read is taken for the leftover's. In the control the first job leaves nothing behind.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/images.bash"
start_with_an_image
mkdir "$W/empty/rootfs"
cat >"$W/first.sh" <<'SH'
cd "$1" && mount -t squashfs -o ro,loop at/env.sqsh image || exit 9
[ -n "$2" ] || timeout 60 sh -c 'until [ -e ended ]; do sleep 0.1; done' >/dev/null 2>&1 &
SH
cat >"$W/second.sh" <<'SH'
cd "$1" && mount -t squashfs -o ro,loop at/env.sqsh image && mount -t overlay -o lowerdir=empty:image overlay root && exec /usr/bin/python3 reader.py
SH
cat >"$W/reader.py" <<'PY'
import os, time
work, weights = os.open(".", os.O_RDONLY), os.open("root/weights", os.O_RDONLY)
os.chroot("root/rootfs")
os.chdir("/")
os.mkdir("begun", dir_fd=work)
while "go" not in os.listdir(work):
    time.sleep(0.1)
try:
    print(len(os.pread(weights, 4096, 6000 << 12)))
except OSError:
    print(0)
PY
job() { LIMIT=90 on worker-0 run --pin sweep --at "$W/at" -- sh "$W/$1.sh" "$W" "${@:2}" 2>"$W/$1.said"; }
on_exit "touch '$W/ended'; sleep 0.5"
background job second >"$W/result"
second=$!
within 30 test -e "$W/begun" || broken "$(cat "$W/second.said")"
must job first "${CONTROL:-}"
lose_the_image
wait $second || held "the job ended with $?: $(cat "$W/second.said")"
[ "$(cat "$W/result")" = 0 ] || broken "the read didn't fail"
bug "the job got 0 of 4096 bytes, and exited 0: $(cat "$W/second.said")"
