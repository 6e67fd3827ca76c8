#!/bin/bash
# A loader queues direct reads with Linux AIO. They are made one after another, so each cold one costs a round trip. To need
# no clock, this cuts the link, and queues a hydrated read behind a cold one. The control makes the same reads from threads.
. "$(dirname "$0")/../lib.sh"
btrfs_source 300M
mkdir "$DATA"/{cold,hydrated}
for dir in cold hydrated; do must head -c 8M /dev/urandom >"$DATA/$dir/vectors"; done
up --source "btrfs:$DATA" --catalogs 1 --stores 2 --workers 1
must on worker-0 warm hydrated >/dev/null
must view job 0
must lab link cut

cat >"$W/loader.py" <<'PY'
import ctypes, mmap, os, platform, struct, sys
from concurrent.futures import ThreadPoolExecutor, as_completed
work, data, threads = sys.argv[1:]
names, size = ["cold", "hydrated"], 4096
fds = [os.open(f"{work}/job/{name}/vectors", os.O_RDONLY | os.O_DIRECT) for name in names]
rooms = [mmap.mmap(-1, size) for _ in names]

def threaded():
    pool = ThreadPoolExecutor(len(fds))
    reads = {pool.submit(os.preadv, fd, [rooms[i]], 0): i for i, fd in enumerate(fds)}
    return (reads[read] for read in as_completed(reads))

def queued():
    setup, submit, events = {"x86_64": (206, 209, 208), "aarch64": (0, 2, 4)}[platform.machine()]
    call, long, context, event = ctypes.CDLL(None).syscall, ctypes.c_long, ctypes.c_ulong(), (ctypes.c_int64 * 4)()
    blocks = [ctypes.create_string_buffer(struct.pack("QIIHhIQQqQII", i, 0, 0, 0, 0, fd, ctypes.addressof(ctypes.c_char.from_buffer(rooms[i])), size, 0, 0, 0, 0))
              for i, fd in enumerate(fds)]
    assert call(setup, len(fds), ctypes.byref(context)) == 0
    assert call(submit, context, long(len(fds)), (ctypes.c_void_p * len(fds))(*map(ctypes.addressof, blocks))) == len(fds)
    for _ in fds:
        assert call(events, context, long(1), long(1), event, None) == 1
        yield event[0]

for i in threaded() if threads else queued():
    assert rooms[i][:] == open(f"{data}/{names[i]}/vectors", "rb").read(size)
    open(f"{work}/read-{names[i]}", "w").close()
PY
background python3 "$W/loader.py" "$W" "$DATA" "${CONTROL:-}"
within 20 test -e "$W/read-hydrated"
overtook=$?
[ ! -e "$W/read-cold" ] || broken "the cold file was read with the link cut"
must lab link heal
must within 120 test -e "$W/read-cold" -a -e "$W/read-hydrated"
[ $overtook = 0 ] || bug "a queued read of a hydrated file waited for the cold one before it"
held "the second queued read ended before the first"
