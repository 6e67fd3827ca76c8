#!/bin/bash
# One read at the source never returns (by fanotify), though a second read of that block would. The source answers all else, and the
# job waits for good with nothing logged. In the control the read goes through.
. "$(dirname "$0")/../lib.sh"
btrfs_source 300M
head -c 100K /dev/urandom >"$DATA/file"
up --source "btrfs:$DATA" --catalogs 1 --stores 1 --workers 1
must view job 0

cat >"$W/hang.py" <<'PY'
import ctypes, os, struct, sys
CLASS_CONTENT, MARK_ADD, ACCESS_PERM, ALLOW = 4, 1, 0x20000, 1
libc = ctypes.CDLL(None)
events = libc.fanotify_init(CLASS_CONTENT, os.O_RDONLY)
assert libc.fanotify_mark(events, MARK_ADD, ctypes.c_uint64(ACCESS_PERM), -1, sys.argv[1].encode()) == 0
open(sys.argv[2], "w").close()
if not os.environ.get("CONTROL"):
    os.read(events, 24)
while True:
    fd, = struct.unpack_from("i", os.read(events, 24), 16)
    os.write(events, struct.pack("iI", fd, ALLOW))
PY
background python3 "$W/hang.py" "$FS"/.farsnap-data/*/file "$W/ready"
must within 10 test -e "$W/ready"

timeout -s KILL 90 cmp "$W/job/file" "$DATA/file" || bug "the read had no right answer in 90 s"
control || grep -rq "fetches have stalled" "$LAB/logs" || bug "the store didn't log the stall"
held "the read was answered"
