#!/bin/bash
# After a failed read `run` never exits 0 (READ4). A shell and a job of one user and pin share a loop device. The job maps a file of the image, closes it and unmounts
# the image. It then meets a part that is lost with a broken hold, and exits 0, while the shell is blamed. In the control it keeps the mount. It needs squashfs-tools.
. "$(dirname "$0")/apart.bash"
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/images.bash"
start_with_an_image
cat >"$W/reader.py" <<'END'
import ctypes, os, time
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
file = os.open("image/weights", os.O_RDONLY)
pages = libc.mmap(None, 32 << 20, 1, 1, file, None)
os.close(file)
assert os.environ.get("CONTROL") or os.system("umount -l image") == 0
open("begun", "w").close()
while not os.path.exists("go"):
    time.sleep(0.1)
print(libc.write(os.pipe()[1], ctypes.c_void_p(pages + (24 << 20)), 4096))
END
mount="cd '$W' && mount -t squashfs -o ro,loop at/env.sqsh image"
job() { LIMIT=120 on worker-0 run --pin sweep --at "$W/at" -- sh -c "$mount && python3 reader.py >result"; }
shell() { echo "$mount && touch mounted && until [ -e ended ]; do sleep 0.1; done" | LIMIT=120 SHELL=/bin/sh on worker-0 shell --pin sweep --at "$W/at"; }
on_exit "touch '$W/ended' '$W/go'; sleep 1"
background shell 2>/dev/null
must within 30 test -e "$W/mounted"
background job 2>"$W/said"
reader=$!
must within 30 test -e "$W/begun"
lose_the_image
if ! wait $reader; then
	grep -q 'a read of' "$W/said" || broken "$(cat "$W/said")"
	held "the job failed"
fi
[ "$(cat "$W/result")" = -1 ] || broken "the read didn't fail"
bug "the job's read failed, and it exited 0"
