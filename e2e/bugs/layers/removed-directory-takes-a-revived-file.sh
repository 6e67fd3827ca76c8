#!/bin/bash
# A job removes one of the snapshot's files. A long job, which never sees anything at that path, then moves the directory. Meanwhile one job writes a new file
# there, and of two that overlap, one removes it and the later rewrites it. The long job ends last, and the file is nowhere. In the control those two run one after the other.
# Promise (writable.md): "A job that removes a directory leaves the new files that others have put there meanwhile."
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
install -d -o $ADA -g $ADA "$DATA/p" "$DATA/p/out"
install -o $ADA -g $ADA /dev/null "$DATA/p/out/log"
install -o $ADA -g $ADA /dev/null "$DATA/p/out/model"
site
must job 'rm p/out/model' --pin trial
background job "test ! -e p/out/model; mv p/out p/old; $GATE" --pin trial
mover=$!
at_gate
must job 'echo 1 >p/out/model' --pin trial
! control || must job 'rm p/out/model' --pin trial
background job 'touch $OUT/began; until [ -e $OUT/write ]; do sleep 0.1; done; echo 2 >p/out/model' --pin trial
writer=$!
must within 60 test -e "$OUT/began"
control || must job 'rm p/out/model' --pin trial
touch "$OUT/write"
must wait $writer
must grep -qx 2 "$KEPT/p/out/model"
open_gate
must wait $mover
said=$(job 'cat p/out/model' --pin trial 2>&1) || bug "all jobs succeeded, and the new model is gone: $said; DIR has $(cd "$KEPT" && find p -type f)"
held "the next job read $said"
