#!/bin/bash
# A job removes one of the snapshot's files. Two later jobs overlap: one writes a new file at that path, and the other, which never sees
# anything there, moves the directory and ends later. The new file is nowhere, and all succeed. In the control the snapshot never had that path.
# Promise (writable.md): "A job that removes a directory leaves the new files that others have put there meanwhile."
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
install -d -o $ADA -g $ADA "$DATA/p" "$DATA/p/out"
install -o $ADA -g $ADA /dev/null "$DATA/p/out/log"
control || install -o $ADA -g $ADA /dev/null "$DATA/p/out/model"
site
must job 'rm -f p/out/model' --pin trial
background job "test ! -e p/out/model; mv p/out p/old; $GATE" --pin trial
mover=$!
at_gate
must job 'echo 42 >p/out/model' --pin trial
open_gate
must wait $mover
said=$(job 'cat p/out/model' --pin trial 2>&1) || bug "all three jobs succeeded, and the new model is gone: $said; DIR has $(cd "$KEPT" && find p -type f)"
held "the next job read $said"
