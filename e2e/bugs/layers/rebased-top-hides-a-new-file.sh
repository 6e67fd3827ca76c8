#!/bin/bash
# `make` lists the view's top. The source then gets a new file there, and the next job rebases. The top has the first job's time, so
# `make` keeps the stale list, and succeeds. In the control that job has no kept writes.
# Cause: replayTopTime in layer/load.go sets the top's time back to before the snapshot's.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
install -d -o $ADA -g $ADA "$DATA/p"
printf 'list: .\n\tls >list\n' >"$DATA/p/Makefile"
site
must job 'make -s' --subtree p
sleep 1
touch "$DATA/p/sample" && must snap >/dev/null
! control || KEPT=$OUT/fresh
said=$(job 'test -e sample; make -s; cat list' --subtree p --writable-rebase) || broken "the second job failed"
[[ $said == *sample* ]] || bug "the top has a new file, yet make keeps the list: ${said//$'\n'/ }"
held "make built the list again"
