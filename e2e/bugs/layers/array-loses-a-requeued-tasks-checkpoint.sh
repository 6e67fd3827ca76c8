#!/bin/bash
# An array's tasks run one at a time, and each goes on from the last checkpoint. The first is requeued, as by preemption, and takes 8 s to exit.
# Slurm starts the second at once, which doesn't wait for it. In the control the first is cancelled.
# Promise (writable.md): "A Slurm job waits at its start for those of yours with the same DIR that are still COMPLETING."
# Cause: findPredecessor in slurm/predecessors.go passes over a job without an EndTime, and a requeued one has none.
. "$(dirname "$0")/slurm.bash"
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
install -d -o $ADA -g $ADA "$DATA/p"
site
slurm $'PrologFlags=Alloc\nKillWait=30'
cat >"$OUT/train" <<'END'
if mkdir begun; then trap "sleep 8; exit" TERM; echo 100 >"$AT/p/epoch"; echo ready; sleep 300 & wait; fi 2>/dev/null
epoch=$(cat "$AT/p/epoch" || echo 0); echo "resumed from $epoch"; echo $((epoch + 1)) >"$AT/p/epoch"
END
id=$(submit --requeue --array=1-2%1 --farsnap-pin=trial --farsnap-writable="$KEPT" --farsnap-writable-size=64MiB '. ./train')
must within 60 said "$id" ready
if control; then must ada scancel "${id}_1"; else must as 0 scontrol requeue "${id}_1"; fi
must within 90 said "$id" resumed
said "$id" "resumed from 100" || bug "the first task had reached epoch 100, and the second $(log "$id" | grep resumed)"
held "the second task resumed from epoch 100"
