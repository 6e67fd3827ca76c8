#!/bin/bash
# In a singleton chain, a script runs its step in the background, and exits at Slurm's warning signal. Slurm then ends the step, which writes its
# checkpoint at SIGTERM. The next job starts without that, and replaces it. The control chains them with afterany.
# Promise (writable.md): "A Slurm job waits at its start for those of yours with the same DIR that are still COMPLETING."
# Cause: releaseSuccessors in slurm/predecessors.go takes the script's copy for the job's last, though a step still runs.
. "$(dirname "$0")/slurm.bash"
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
install -d -o $ADA -g $ADA "$DATA/p"
site
slurm $'PrologFlags=Alloc\nKillWait=30'
flags=(--job-name=train --farsnap-pin=trial --farsnap-writable="$KEPT" --farsnap-writable-size=64MiB)
echo 'trap "sleep 5; echo 100 >$AT/p/epoch; touch $OUT/wrote; exit" TERM; echo ready; sleep 300 & wait' >"$OUT/train"
first=$(submit "${flags[@]}" -w worker-0 --dependency=singleton 'trap "exit 0" USR1; srun sh train & wait')
second=$(submit "${flags[@]}" -w worker-1 --dependency="$(control && echo "afterany:$first" || echo singleton)" \
	'epoch=$(cat $AT/p/epoch || echo 0); echo "resumed from $epoch"; sleep 8; echo $((epoch + 1)) >$AT/p/epoch')
must within 60 said "$first" ready
must ada scancel --batch --signal=USR1 "$first"
must within 120 over "$first,$second"
must within 30 no_layers
[ -e "$OUT/wrote" ] || broken "the step wrote no checkpoint: $(log "$first")"
said "$second" resumed || broken "the second job didn't run: $(log "$second")"
[ "$(cat "$KEPT/p/epoch")" = 101 ] || bug "the first job had reached epoch 100; the second $(log "$second" | tail -n 1) and is $(state "$second"), and DIR has epoch $(cat "$KEPT/p/epoch")"
held "the second job resumed from epoch 100"
