#!/bin/bash
# After a failed read `run` never exits 0 (READ4), and another job's read doesn't count (READ7). A job and a shell of one user and pin mount a
# SquashFS image from their view, so `mount` gives both one loop device. The reader keeps only an overlay on it, as a container does. Part
# of the image is lost with a broken hold. The reader meets that part, and exits 0, and the idle shell is blamed in its place.
# In the control the shell mounts nothing. It needs squashfs-tools.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/images.bash"
start_with_an_image
cat >"$W/idle.sh" <<'SH'
#!/bin/sh
cd "$WORK" && { [ -n "$CONTROL" ] || mount -t squashfs -o ro,loop at/env.sqsh image; } && touch mounted || exit 9
until [ -e ended ]; do sleep 0.1; done
SH
cat >"$W/reader.sh" <<'SH'
cd "$1" && mount -t squashfs -o ro,loop at/env.sqsh image && mount -t overlay -o lowerdir=empty:image overlay root && umount image || exit 9
test -e root/weights && touch begun || exit 9
until [ -e go ]; do sleep 0.1; done
dd if=root/weights bs=4k skip=6000 count=1 status=none | wc -c >result
SH
chmod +x "$W/idle.sh"
job() { LIMIT=90 on worker-0 run --pin sweep --at "$W/at" -- sh "$W/reader.sh" "$W" 2>"$W/reader.said"; }
shell() { LIMIT=90 WORK=$W SHELL=$W/idle.sh on worker-0 shell --pin sweep --at "$W/at" 2>"$W/idle.said"; }
background job
reader=$!
must within 30 test -e "$W/begun"
background shell
idle=$!
must within 30 test -e "$W/mounted"
lose_the_image
wait $reader
status=$?
touch "$W/ended"
wait $idle
idled=$?
[ $status = 0 ] || held "the reader ended with $status: $(cat "$W/reader.said")"
[ "$(cat "$W/result")" = 0 ] || broken "the read didn't fail"
bug "the reader got $(cat "$W/result") of 4096 bytes and exited 0, and the idle shell ended with $idled: $(cat "$W/reader.said")"
