#!/bin/bash
# After a failed read `run` never exits 0 (READ4). An image has a second hard link, and a signature after its file system, as a SIF has. A job binds its view at another path,
# as a container's volume does, and mounts the image under its own name. A shell of the same user and pin has a loop device of its own on it, and keeps trying a part
# that is lost with a broken hold. The job then meets a lost part, and exits 0, since its read is taken for the shell's. In the control the image has one link.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/images.bash"
start_with_an_image
size=$(stat -c %s "$DATA/env.sqsh")
mkdir "$DATA/old" "$W/volume"
head -c 4k /dev/urandom >>"$DATA/env.sqsh"
control || must ln "$DATA/env.sqsh" "$DATA/old/env.sqsh"
must snap >/dev/null
cat >"$W/shell.sh" <<'SH'
#!/bin/sh
cd "$WORK" && device=$(losetup -r --show -f at/env.sqsh) && exec 3<"$device" && losetup -d "$device" && touch mounted || exit 9
until [ -e go ]; do sleep 0.1; done
for block in 5000 5500 6000 6500; do
	until [ -e ended ]; do dd if="$device" of=/dev/null iflag=direct bs=4k skip=$block count=1 2>/dev/null || touch failed; done &
done
wait
SH
cat >"$W/reader.sh" <<'SH'
cd "$1" && mount --bind at volume && mount -t squashfs -o "ro,loop,sizelimit=$2" volume/env.sqsh image && test -e image/weights && touch begun || exit 9
until [ -e failed ]; do sleep 0.1; done
dd if=image/weights bs=4k skip=4000 count=1 status=none | wc -c >result
SH
chmod +x "$W/shell.sh"
job() { LIMIT=90 on worker-0 run --pin sweep --at "$W/at" -- sh "$W/reader.sh" "$W" "$size" 2>"$W/reader.said"; }
shell() { LIMIT=90 WORK=$W SHELL=$W/shell.sh on worker-0 shell --pin sweep --at "$W/at" 2>"$W/shell.said"; }
on_exit "touch '$W/ended' '$W/go'; sleep 1"
background job
reader=$!
must within 30 test -e "$W/begun"
background shell
must within 30 test -e "$W/mounted"
rm -f "$DATA/env.sqsh" "$DATA/old/env.sqsh"
must snap >/dev/null
must on source holds break 2 >/dev/null
touch "$W/go"
wait $reader || held "the job ended with $?: $(cat "$W/reader.said")"
[ "$(cat "$W/result")" = 0 ] || broken "the read didn't fail"
bug "the job got 0 of 4096 bytes, and exited 0: $(cat "$W/reader.said")"
