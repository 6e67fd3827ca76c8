#!/bin/bash
# Every read of one large file hangs at the source (by fanotify). Until those reads are set aside, they fill the link's window,
# and another job's cold read waits for them. In the control nobody reads that file.
. "$(dirname "$0")/../lib.sh"
btrfs_source 600M
head -c 200M /dev/urandom >"$DATA/file"
head -c 1M /dev/urandom >"$DATA/other"
up --source "btrfs:$DATA" --catalogs 1 --stores 1 --workers 2
must view job 0
must view other 1

background python3 -c '
import ctypes, os, select, sys, time
CLASS_CONTENT, MARK_ADD, ACCESS_PERM = 4, 1, 0x20000
libc = ctypes.CDLL(None)
events = libc.fanotify_init(CLASS_CONTENT, os.O_RDONLY)
assert libc.fanotify_mark(events, MARK_ADD, ctypes.c_uint64(ACCESS_PERM), -1, sys.argv[1].encode()) == 0
open(sys.argv[2], "w").close()
while os.path.exists(sys.argv[2]):
    if select.select([events], [], [], 0)[0]:
        open(sys.argv[2] + "-hangs", "w").close()
    time.sleep(0.1)' "$FS"/.farsnap-data/*/file "$W/ready"
must within 10 test -e "$W/ready"

control || for mib in {0..190..10}; do background dd if="$W/job/file" of=/dev/null bs=1M skip=$mib count=10 iflag=direct status=none; done
control || must within 30 test -e "$W/ready-hangs"
sleep 2
began=$SECONDS
timeout -s KILL 60 cmp "$W/other/other" "$DATA/other" || bug "a read of another file had no right answer"
((SECONDS - began <= 3)) || bug "a read of another file waited for $((SECONDS - began)) s"
held "another file was read at once"
