#!/bin/bash
# One job removes a directory, and another appends to the snapshot's file in it. While both run, other jobs remove that file, make it again and remove it
# again. The directory's remover ends last, and the file stays. In the control the file is removed only once.
# Promise (writable.md): "of two that change the same file, the later to end wins".
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
install -d -o $ADA -g $ADA "$DATA/p" "$DATA/p/out"
echo snapshot | install -o $ADA -g $ADA /dev/stdin "$DATA/p/out/model"
site
background job "rm -r p/out; $GATE" --pin trial
remover=$!
at_gate
background job 'echo more >>p/out/model; touch $OUT/began; until [ -e $OUT/end ]; do sleep 0.1; done' --pin trial
writer=$!
must within 60 test -e "$OUT/began"
must job 'rm p/out/model' --pin trial
control || must job 'echo new >p/out/model' --pin trial
control || must job 'rm p/out/model' --pin trial
touch "$OUT/end"
must wait $writer
open_gate
must wait $remover
said=$(job 'test ! -e p/out/model || cat p/out/model' --pin trial) || broken "the next job failed"
[ -z "$said" ] || bug "the job that ended last removed the snapshot's file, and the next one reads: ${said//$'\n'/ }"
held "the file is gone"
