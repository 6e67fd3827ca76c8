#!/bin/bash
# After a failed read `run` never exits 0 (READ4). A job binds a SquashFS image from its view under another name, as a container's volume does, and mounts that.
# A shell of the same user and pin has a loop device of its own on the image, and keeps trying a part that is lost with a broken hold. The job then
# meets a lost part, and exits 0, since its read is taken for the shell's. In the control the name stays.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/images.bash"
start_with_an_image
name=$(control && echo env.sqsh || echo container.img)
touch "$W/$name"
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
cd "$1" && mount --bind at/env.sqsh "$2" && mount -t squashfs -o ro,loop "$2" image && test -e image/weights && touch begun || exit 9
until [ -e failed ]; do sleep 0.1; done
dd if=image/weights bs=4k skip=4000 count=1 status=none | wc -c >result
SH
chmod +x "$W/shell.sh"
job() { LIMIT=90 on worker-0 run --pin sweep --at "$W/at" -- sh "$W/reader.sh" "$W" "$name" 2>"$W/reader.said"; }
shell() { LIMIT=90 WORK=$W SHELL=$W/shell.sh on worker-0 shell --pin sweep --at "$W/at" 2>"$W/shell.said"; }
on_exit "touch '$W/ended' '$W/go'; sleep 1"
background job
reader=$!
must within 30 test -e "$W/begun"
background shell
must within 30 test -e "$W/mounted"
lose_the_image
wait $reader || held "the job ended with $?: $(cat "$W/reader.said")"
[ "$(cat "$W/result")" = 0 ] || broken "the read didn't fail"
bug "the job got 0 of 4096 bytes, and exited 0: $(cat "$W/reader.said")"
