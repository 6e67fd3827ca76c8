#!/bin/bash
# Two jobs on one node share DIR. One is cancelled, and its copy is slow: DIR's disk stalls for 14 s. The other, which has its layer already, starts a step
# meanwhile, with a --start-timeout of 10 s. A large result or an array's queue of copies does the same. In the control nothing is cancelled.
# Promise (writable.md): a job's steps share its layer, and a job fails only "if a copy makes no progress for twice that timeout".
# Cause: Set.Join in layer/layer.go calls awaitEarlier for every step, though only a new layer reads DIR.
. "$(dirname "$0")/slurm.bash"
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
install -d -o $ADA -g $ADA "$DATA/p"
site
ATTACH='--start-timeout 10s' slurm
disk "$W/home" 100M
chown $ADA "$W/home"
KEPT=$W/home/kept
flags=(-w worker-0 --farsnap-pin=trial --farsnap-writable="$KEPT" --farsnap-writable-size=64MiB)
id=$(submit "${flags[@]}" "$GATE; srun sh -c 'echo result >\$AT/p/result'")
at_gate
other=$(submit "${flags[@]}" 'echo other >$AT/p/other; touch begun; sleep 600')
must within 60 test -e "$OUT/begun"
on_exit "fsfreeze -u $W/home"
must fsfreeze -f "$W/home"
one_ended() { as 0 farsnap layers | sed 1d | grep -qv running; }
control || { must as 0 scancel --signal=KILL "$other" && must within 20 one_ended; }
open_gate
sleep 14
fsfreeze -u "$W/home"
must within 60 over "$id"
in_state "$id" COMPLETED || bug "the running job is $(state "$id"): $(log "$id" | grep farsnap: | tail -n 1)"
must grep -qx result "$KEPT/p/result"
held "the step ran"
