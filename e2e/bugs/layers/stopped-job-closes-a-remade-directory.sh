#!/bin/bash
# Two jobs share a DIR. One removes a private directory of the snapshot, makes it again, and succeeds. The other has only written a log there,
# and `farsnap agent --stop` ends it. Its layer stays unsaved, and DIR gets the old mode. In the control the second job ends by itself.
# Promise (writable.md): the next job starts with a finished job's changes, and `agent --stop` copies the layers.
# Cause: with no view to ask, the directory may have had a chmod, and only another's chmod left the old style in the history.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
install -d -o $ADA -g $ADA "$DATA/p" && install -d -o $ADA -g $ADA -m 700 "$DATA/p/out" "$DATA/p/out/logs"
site
NODE=1 background job "echo log >p/out/logs/log; $GATE" --pin trial >/dev/null 2>&1
second=$!
on_exit open_gate
at_gate
must job 'rm -r p/out; umask 022; mkdir -p p/out/logs' --pin trial
control || must on worker-1 agent --stop
open_gate
wait $second
must within 10 test -e "$KEPT/p/out/logs/log"
modes=$(job 'stat -c %a p/out p/out/logs | xargs' --pin trial) || broken "the next job failed"
left=$(find "$LAB/data/worker-1" -name image | wc -l)
[ "$modes $left" = "755 755 0" ] || bug "nobody ran chmod, and the directories were made with 755; the next job finds $modes, and $left layer is unsaved"
held "the layer was saved, and the modes were kept"
