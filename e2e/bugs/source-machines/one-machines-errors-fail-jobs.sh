#!/bin/bash
# A read gives EIO only after that block has failed for 10 s, and any source machine may serve it (LINK4, TREE8, TEAM1).
# Only the taker's way to the shared snapshots gives EIO for files (by fanotify), as with a bad cable or a soft mount.
# Its reader is sound. A job reads 16,000 small files. In the control it is the reader that gets the errors.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source/common.bash"
snapshots_source
python3 -c '
import os, sys
for i in range(16000):
    os.makedirs(f"{sys.argv[1]}/{i // 2000}", exist_ok=True)
    open(f"{sys.argv[1]}/{i // 2000}/{i}", "wb").write(os.urandom(100 + i % 1000))' "$DATA"
take 1
small_up --source "directory:$SNAPS/*" --readers 1
must within 60 all_have 1
must view job 0
background python3 -c '
import ctypes, errno, os, struct, sys
CLASS_PRE_CONTENT, MARK_ADD, OPEN_PERM, ON_CHILD, ALLOW, DENY = 8, 1, 0x10000, 0x8000000, 1, 2
libc = ctypes.CDLL(None)
events = libc.fanotify_init(CLASS_PRE_CONTENT, os.O_RDONLY)
for folder in sys.argv[3:]:
    assert libc.fanotify_mark(events, MARK_ADD, ctypes.c_uint64(OPEN_PERM | ON_CHILD), -1, folder.encode()) == 0
open(sys.argv[2], "w").close()
while True:
    for fd, pid in struct.iter_unpack("16xii", os.read(events, 24 * 64)):
        os.write(events, struct.pack("iI", fd, DENY | errno.EIO << 24 if pid == int(sys.argv[1]) else ALLOW))
        os.close(fd)' "$(if control; then pid reader-0; else pid source; fi)" "$W/ready" "$SNAPS"/1/*
disown
must within 10 test -e "$W/ready"

for part in {0..7}; do
	began=$SECONDS
	find "$W/job/$part" -type f | timeout 60 xargs -P 32 -n 60 cat 2>"$W/errors" >/dev/null && sleep 3 && continue
	[ -s "$W/errors" ] || broken "the reads were too slow"
	bug "within $((SECONDS - began + 1)) s of their first read, $(grep -c 'Input/output' "$W/errors") of 2,000 files gave EIO, though the reader can read them all"
done
held "the sound machine served every file"
