#!/bin/bash
# `handover` makes a reader the taker (TEAM5), and a file that hangs delays only its own readers (LINK5). Reads of one file
# hang at the source (by fanotify), and the operator hands over. Some machine must then take snapshots. In the control nobody reads that file.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source/common.bash"
copies_source
fill "$DATA/hung" && fill "$DATA/other" && publish 1001
small_up --source "directory:$COPIES/*" --readers 1 --interval 2s
must within 30 all_have 1
must view job 0
background python3 -c '
import ctypes, os, signal, sys
CLASS_CONTENT, MARK_ADD, ACCESS_PERM = 4, 1, 0x20000
libc = ctypes.CDLL(None)
events = libc.fanotify_init(CLASS_CONTENT, os.O_RDONLY)
assert libc.fanotify_mark(events, MARK_ADD, ctypes.c_uint64(ACCESS_PERM), -1, sys.argv[1].encode()) == 0
open(sys.argv[2], "w").close()
signal.pause()' "$COPIES/1001/hung" "$W/ready"
disown
must within 10 test -e "$W/ready"
control || { background cat "$W/job/hung" >/dev/null 2>&1 && disown; }
sleep 40 # By now the store has tried both machines.

said=$(LIMIT=30 on reader-0 handover 2>&1)
echo 2 >"$DATA/version" && publish 1002
within 45 head_is 2 && reads "$W/job/other" "$DATA/other" && held "snapshots and other reads went on"
reads "$W/job/other" "$DATA/other" 20 && WHY="the right bytes"
bug "handover said '${said:-nothing in 30 s}', no snapshot came in 45 s more, and a read of a sound file got: $WHY"
