#!/bin/bash
# A program's main thread has left with pthread_exit, and another thread maps one of the snapshot's files, and then writes it. The write is
# taken, and the mapping keeps the old bytes for good. In the control the main thread stays.
# Promise (writable.md): "While the job has one of the snapshot's files mapped, its first write gives Text file busy".
# Cause: isMappedThrough in fusefs/copyup.go looks only at each process's first thread, which has no namespace or maps once it has ended.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
head -c 1M /dev/zero | tr '\0' o >"$DATA/labels"
chown -R $ADA:$ADA "$DATA"
site
cat >"$W/work.py" <<'END'
import ctypes, mmap, os, sys, threading, time
def work():
    while not sys.argv[1] and ") Z " not in open(f"/proc/{os.getpid()}/stat").read():
        time.sleep(0.05)
    mapped = mmap.mmap(os.open("labels", os.O_RDONLY), 0, mmap.MAP_SHARED, mmap.PROT_READ)
    try:
        os.pwrite(os.open("labels", os.O_RDWR | os.O_SYNC), b"new", 500000)
        print(mapped[500000:500003].decode(), flush=True)
    except OSError:
        print("refused", flush=True)
    os._exit(0)
threading.Thread(target=work).start()
if not sys.argv[1]:
    ctypes.CDLL(None).pthread_exit(None)
END
got=$(job "python3 $W/work.py '${CONTROL:-}'") || broken "the job failed"
[ "$got" = new ] || [ "$got" = refused ] || bug "after the job had written and synced \"new\", its mapping showed \"$got\""
held "the job got: $got"
