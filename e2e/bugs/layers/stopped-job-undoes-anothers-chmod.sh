#!/bin/bash
# Two jobs share a DIR. One opens a directory to everybody, and succeeds. The other has only written a log there, and `farsnap agent --stop` ends it.
# DIR then has the old mode again, for good. In the control the second job ends by itself.
# Promise (writable.md): the next job starts with a finished job's changes, and where nothing tells the order "DIR keeps what it has".
# Cause: with no view to ask, the directory is in doubt, and choose in layer/receive.go narrows DIR's copy to a mode that nobody chose.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
install -d -o $ADA -g $ADA "$DATA/p" && install -d -o $ADA -g $ADA -m 700 "$DATA/p/out"
site
NODE=1 background job "echo log >p/out/log; $GATE" --pin trial >/dev/null 2>&1
second=$!
on_exit open_gate
at_gate
must job 'chmod 755 p/out' --pin trial
control || must on worker-1 agent --stop
open_gate
wait $second
must within 10 test -e "$KEPT/p/out/log"
mode=$(job 'stat -c %a p/out' --pin trial) || broken "the next job failed"
[ "$mode" = 755 ] || bug "the only chmod gave 755, and its job succeeded; the next job finds $mode"
held "the chmod was kept"
