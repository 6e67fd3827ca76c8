#!/bin/bash
# Two jobs of a singleton chain are submitted from a home that is reached through a link: one with DIR as $HOME/kept, and one as kept.
# The first is cancelled, and the second starts without its checkpoint, and replaces that. In the control both say $HOME/kept.
# Promise (writable.md): "A Slurm job waits at its start for those of yours with the same DIR that are still COMPLETING".
# Cause: awaitPredecessors in slurm/predecessors.go hashes the path as it was spelled, and a relative one starts from getcwd.
. "$(dirname "$0")/slurm.bash"
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
install -d -o $ADA -g $ADA "$DATA/p"
site
slurm $'PrologFlags=Alloc\nKillWait=60'
ln -s out "$W/home"
OUT=$W/home
flags=(--job-name=train --dependency=singleton --farsnap-pin=trial --farsnap-writable-size=64MiB)
first=$(submit "${flags[@]}" --farsnap-writable="$OUT/kept" 'trap "until [ -e $OUT/go ]; do sleep 0.1; done; exit 1" TERM; echo 100 >$AT/p/epoch; echo ready; sleep 300 & wait')
second=$(submit "${flags[@]}" --farsnap-writable="$(control && echo "$OUT/")kept" \
	'epoch=$(cat $AT/p/epoch || echo 0); echo "resumed from $epoch"; until [ -e $OUT/go-on ]; do sleep 0.1; done; echo $((epoch + 1)) >$AT/p/epoch')
must within 60 said "$first" ready
must ada scancel "$first"
must within 60 in_state "$second" RUNNING
within 10 said "$second" resumed # One that waits says nothing.
open_gate
must within 60 over "$first"
touch "$OUT/go-on"
must within 60 over "$second"
must in_state "$second" COMPLETED
[ "$(cat "$KEPT/p/epoch")" = 101 ] || bug "the first job had reached epoch 100; the second $(log "$second" | tail -n 1) and is COMPLETED, and DIR has epoch $(cat "$KEPT/p/epoch")"
held "the second job resumed from epoch 100"
