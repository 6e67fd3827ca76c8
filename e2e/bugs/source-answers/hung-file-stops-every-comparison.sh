#!/bin/bash
# Reads of one hydrated file hang at the source (by fanotify), and `verify --contents` meets it. From then on no store can
# compare any block, even once that verify is ended and the file is evicted. The control leaves out the first verify.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
head -c 5M /dev/urandom >"$DATA/file"
head -c 1M /dev/urandom >"$DATA/other"
small_up --source "btrfs:$DATA"
must on worker-0 warm / >/dev/null

background python3 -c '
import ctypes, os, signal, sys
CLASS_CONTENT, MARK_ADD, ACCESS_PERM = 4, 1, 0x20000
libc = ctypes.CDLL(None)
events = libc.fanotify_init(CLASS_CONTENT, os.O_RDONLY)
assert libc.fanotify_mark(events, MARK_ADD, ctypes.c_uint64(ACCESS_PERM), -1, sys.argv[1].encode()) == 0
open(sys.argv[2], "w").close()
signal.pause()' "$FS"/.farsnap-data/*/file "$W/ready"
disown
must within 10 test -e "$W/ready"

control || LIMIT=8 on catalog-0 verify --contents >/dev/null 2>&1
must on worker-0 evict file >/dev/null
LIMIT=30 on catalog-0 verify --contents >"$W/said" 2>&1
case $? in
0) held "the other file was compared" ;;
124) bug "verify --contents of one sound file has no answer in 30 s; status: $(problems)" ;;
*) broken "$(tail -n 1 "$W/said")" ;;
esac
