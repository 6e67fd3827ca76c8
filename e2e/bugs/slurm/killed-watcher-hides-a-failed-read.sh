#!/bin/bash
# A failed read, even an ignored one, fails its Slurm job (SLURM6). Here the step's farsnap-watch process is killed, as when the node is short of memory.
# The job later loses a file to a broken hold, and ignores the error. It is COMPLETED, and its log says nothing. The control kills nothing.
. "$(dirname "$0")/common.bash"
. "$(dirname "$0")/../lib.sh"
btrfs_source 300M
head -c 1M /dev/urandom >"$DATA/weights"
site
slurm
id=$(submit 'touch ready; until [ -e go ]; do sleep 0.1; done; cat $AT/weights 2>/dev/null | wc -c >count; sleep 5')
must within 40 test -e "$OUT/ready"
watcher=$(pgrep -f "^farsnap-watch $id $AT ") || broken "the step has no watcher"
control || must kill -9 "$watcher"
rm "$DATA/weights"
must snap >/dev/null
on source holds break 1 >/dev/null || over "$id" || broken "the hold wasn't broken"
touch "$OUT/go"
must within 40 over "$id"
in_state "$id" COMPLETED || held "the job is $(state "$id")"
[ "$(cat "$OUT/count")" = 0 ] || broken "the read didn't fail"
bug "the job got 0 of 1048576 bytes, is COMPLETED, and its log says '$(log "$id")'"
