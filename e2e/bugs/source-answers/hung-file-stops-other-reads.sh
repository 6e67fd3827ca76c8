#!/bin/bash
# Every read of one file hangs at the source (by fanotify), as on one hung disk of many. The store repeats those reads, and each
# repetition keeps its part of the link's window, until no other file crosses. In the control nobody reads that file.
. "$(dirname "$0")/../lib.sh"
btrfs_source 300M
head -c 3M /dev/urandom >"$DATA/file"
for i in {1..10}; do head -c 1M /dev/urandom >"$DATA/other$i"; done
up --source "btrfs:$DATA" --catalogs 1 --stores 1 --workers 2
must view job 0
must view other 1

background python3 -c '
import ctypes, os, signal, sys
CLASS_CONTENT, MARK_ADD, ACCESS_PERM = 4, 1, 0x20000
libc = ctypes.CDLL(None)
events = libc.fanotify_init(CLASS_CONTENT, os.O_RDONLY)
assert libc.fanotify_mark(events, MARK_ADD, ctypes.c_uint64(ACCESS_PERM), -1, sys.argv[1].encode()) == 0
open(sys.argv[2], "w").close()
signal.pause()' "$FS"/.farsnap-data/*/file "$W/ready"
must within 10 test -e "$W/ready"

control || for mib in 0 1 2; do background dd if="$W/job/file" of=/dev/null bs=1M skip=$mib count=1 iflag=direct status=none; done
for i in {1..10}; do
	sleep 10
	timeout -s KILL 30 cmp "$W/other/other$i" "$DATA/other$i" || bug "after ${i}0 s, a read of another file had no answer for 30 s"
done
control || on source status | grep 'reads at the source hang' | grep -q 'file"' || bug "status doesn't name the file whose reads hang"
held "other files were read"
