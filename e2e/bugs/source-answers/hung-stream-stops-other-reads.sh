#!/bin/bash
# Every read of one large file hangs at the source (by fanotify), and its readers ask for more than the link's window holds. No other file
# crosses. Once the fault ends, the file must read whole. In the control nobody reads it until then.
. "$(dirname "$0")/../lib.sh"
btrfs_source 600M
head -c 200M /dev/urandom >"$DATA/file"
for i in {1..4}; do head -c 1M /dev/urandom >"$DATA/other$i"; done
up --source "btrfs:$DATA" --catalogs 1 --stores 1 --workers 2
must view job 0
must view other 1

background python3 -c '
import ctypes, os, sys, time
CLASS_CONTENT, MARK_ADD, ACCESS_PERM = 4, 1, 0x20000
libc = ctypes.CDLL(None)
events = libc.fanotify_init(CLASS_CONTENT, os.O_RDONLY)
assert libc.fanotify_mark(events, MARK_ADD, ctypes.c_uint64(ACCESS_PERM), -1, sys.argv[1].encode()) == 0
open(sys.argv[2], "w").close()
while os.path.exists(sys.argv[2]):
    time.sleep(0.1)' "$FS"/.farsnap-data/*/file "$W/ready"
must within 10 test -e "$W/ready"

control || for mib in {0..190..10}; do background dd if="$W/job/file" of=/dev/null bs=1M skip=$mib count=10 iflag=direct status=none; done
for i in {1..4}; do
	sleep 10
	timeout -s KILL 30 cmp "$W/other/other$i" "$DATA/other$i" || bug "after ${i}0 s, a read of another file had no answer for 30 s"
done
control || on source status | grep 'reads at the source hang' | grep -q 'file"' || bug "status doesn't name the file whose reads hang"
rm "$W/ready"
timeout -s KILL 60 cmp "$W/job/file" "$DATA/file" || bug "the file had no right answer after the fault had ended"
! on source status | grep -q 'reads at the source hang' || bug "status still says that reads hang"
held "other files were read"
