#!/bin/bash
# When a job ends, even by a kill, the next job with its DIR starts with its files. Here two jobs form a chain with --dependency=singleton.
# The first has a checkpoint, is cancelled, and takes 8 s to exit. Slurm starts the second at once. The control chains them with afterany.
. "$(dirname "$0")/slurm.bash"
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
install -d -o $ADA -g $ADA "$DATA/p"
site
slurm $'PrologFlags=Alloc\nKillWait=30'
flags=(--job-name=train --farsnap-pin=trial --farsnap-writable="$KEPT" --farsnap-writable-size=64MiB)
first=$(submit "${flags[@]}" --dependency=singleton 'trap "sleep 8; exit" TERM; echo 100 >$AT/p/epoch; echo ready; sleep 300 & wait')
second=$(submit "${flags[@]}" --dependency="$(control && echo "afterany:$first" || echo singleton)" \
	'epoch=$(cat $AT/p/epoch || echo 0); echo "resumed from $epoch"; echo $((epoch + 1)) >$AT/p/epoch')
must within 60 said "$first" ready
must ada scancel "$first"
must within 120 over "$first,$second"
must within 30 no_layers
said "$second" resumed || broken "the second job didn't run: $(log "$second")"
[ "$(cat "$KEPT/p/epoch")" = 101 ] || bug "the first job had reached epoch 100; the second $(log "$second" | tail -n 1) and is $(state "$second"), and DIR has epoch $(cat "$KEPT/p/epoch")"
held "the second job resumed from epoch 100"
