#!/bin/bash
# Directory driver on numbered plain copies. Copy 2 lacks a file at the top that copy 1 had. Copy 1 is then put back from an
# archive, with its seal. The source publishes it, so the deleted file returns for new jobs. Breaks B2, TREE4, DIR1.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source-answers/common.bash"
copies_source
echo keep >"$DATA/keep"
sleep 0.1
echo withdrawn >"$DATA/withdrawn"
publish 1
must tar -C "$COPIES" -cf "$W/archive" .
small_up --source "directory:$COPIES/*"
sleep 1
rm "$DATA/withdrawn"
publish 2
must try_snap
must view first 0
must [ ! -e "$W/first/withdrawn" ]
rm -r "$COPIES/1"
control || must tar -C "$COPIES" -xf "$W/archive"
try_snap
must view second 0
[ ! -e "$W/second/withdrawn" ] || bug "a job saw copy 2, and a later one copy 1; status: $(problems)"
held "the later job saw copy 2 too"
