#!/bin/bash
# A program maps one of the snapshot's files, takes a mount namespace of its own, and then writes the file. The write is taken, and the
# mapping keeps the old bytes for good. In the control it keeps its namespace.
# Promise (writable.md): "While the job has one of the snapshot's files mapped, its first write gives Text file busy".
# Cause: hasMapping in fusefs/copyup.go looks for the mapping's mount in the process's table, which has only copies of the old mounts.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
head -c 1M /dev/zero | tr '\0' o >"$DATA/labels"
chown -R $ADA:$ADA "$DATA"
site
cat >"$W/work.py" <<'END'
import ctypes, mmap, os, sys
NEWUSER, NEWNS = 0x10000000, 0x20000
mapped = mmap.mmap(os.open("labels", os.O_RDONLY), 0, mmap.MAP_SHARED, mmap.PROT_READ)
assert sys.argv[1] or ctypes.CDLL(None).unshare(NEWUSER | NEWNS) == 0
try:
    os.pwrite(os.open("labels", os.O_RDWR | os.O_SYNC), b"new", 500000)
    print(mapped[500000:500003].decode())
except OSError as e:
    print("refused" if e.strerror == "Text file busy" else e)
END
got=$(job "python3 $W/work.py '${CONTROL:-}'") || broken "the job failed"
[ "$got" = new ] || [ "$got" = refused ] || bug "after the job had written and synced \"new\", its mapping showed \"$got\""
held "the job got: $got"
