#!/bin/bash
# A mapping has zeros past its file's end, and no read is wrong or stuck, though a loader has pushed the pages and was killed meanwhile.
# Linux before 6.11 needs a fix to clear a pushed last page, so this is worth running on older kernels. The control kills nothing.
. "$(dirname "$0")/../lib.sh"
btrfs_source 300M
cat >"$W/job.py" <<'PY'
import ctypes, mmap, os, random, sys, time
top, step, r = sys.argv[1], sys.argv[2], random.Random(1)
libc = ctypes.CDLL(None)
libc.mmap.restype, libc.mmap.argtypes = ctypes.c_void_p, [ctypes.c_void_p, ctypes.c_size_t] + [ctypes.c_int] * 3 + [ctypes.c_long]
watches, names = libc.inotify_init1(os.O_NONBLOCK), 300
if step != "write":
    assert libc.inotify_add_watch(watches, f"{top}/env".encode(), 0xfff) > 0
for i in range(names):
    want, path = r.randbytes(r.choice([1, 700, 4096, 5000, 30001, 30002, 270000])), f"{top}/env/m{i}"
    if step == "write":
        open(path, "wb").write(want)
        continue
    assert not os.path.exists(path + ".so")
    with open(path, "rb") as f:
        got = f.read()
        want_pages = want + bytes(-len(want) % mmap.PAGESIZE)
        pages = ctypes.string_at(libc.mmap(None, len(want), mmap.PROT_READ, mmap.MAP_SHARED, f.fileno(), 0), len(want_pages))
    if got != want or pages != want_pages:
        sys.exit(f"WRONG: {path}")
    time.sleep(0.02)
    if i == names // 2 and f"m{i + 5}\0".encode() in os.read(watches, 1 << 20):
        sys.exit("WRONG: inotify tells of a file that the job hasn't opened")
time.sleep(2)
PY
must mkdir "$DATA/env"
must python3 "$W/job.py" "$DATA" write
up --source "btrfs:$DATA" --workers 1 --catalogs 1 --stores 1 --rtt 2ms

loaders() { cat "/proc/$(pid worker-0)"/task/*/children | xargs -I{} -d ' ' grep -ls farsnap-loader /proc/{}/comm | cut -d/ -f3; }
pushed() { on worker-0 status --json | tr -d ' \n' | grep -q '"loader":{"fetched_bytes":[1-9]'; }
# job FLAGS: starts one, and returns once a loader has pushed pages for it.
job() {
	background on worker-0 run --at "$W/at" "$@" -- python3 "$W/job.py" "$W/at" read >"$W/said" 2>&1
	running=$!
	within 100 pushed || broken "no loader has pushed a page: $*: $(cat "$W/said")"
}
judge() {
	wait "$running"
	local status=$?
	[ $status -ne 124 ] && [ $status -ne 137 ] || bug "$1: the job is stuck"
	[ $status -eq 0 ] || grep -q WRONG "$W/said" || bug "$1: $(tail -n 1 "$W/said")"
	! grep -q WRONG "$W/said" || bug "$1: $(grep WRONG "$W/said")"
}
job --look-ahead && judge front
job && judge follower
job --writable && judge writable
if ! control; then
	job
	loaders | xargs kill -KILL || broken "there was no loader to kill"
	judge "killed loader"
	job
	lab kill worker-0
	must lab start worker-0
	judge "killed agent"
fi
held "every byte was right; $(grep -c CVE-2024-44947 "$LAB"/*/worker-0.log) agents left last pages out"
