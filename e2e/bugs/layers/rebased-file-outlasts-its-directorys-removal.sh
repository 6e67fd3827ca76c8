#!/bin/bash
# A job makes a file and the next removes it. The source then gets a file at that path, and DIR is rebased. Of two jobs that overlap, one appends to the
# snapshot's file, and the other removes its directory and ends later. The next job finds both again. In the control the first job's file has another name.
# Promise (writable.md): of two jobs that change a file "the later to end wins", and the next job starts "without the ones that were removed".
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
install -d -o $ADA -g $ADA "$DATA/p" "$DATA/p/out"
site
name=model
! control || name=draft
must job "echo draft >p/out/$name"
must job "rm p/out/$name"
echo old >"$DATA/p/out/model" && must chown $ADA:$ADA "$DATA/p/out/model" && must snap >/dev/null
must job 'grep -q old p/out/model' --pin trial --writable-rebase
background job "rm p/out/model; rmdir p/out; $GATE" --pin trial
remover=$!
at_gate
must job 'echo more >>p/out/model' --pin trial
open_gate
must wait $remover
found=$(job 'find p -mindepth 1' --pin trial) || broken "the last job failed"
[ -z "$found" ] || bug "the later job removed the file and its directory, and the next job finds ${found//$'\n'/ }"
held "the file stays removed"
