#!/bin/bash
# Ctrl-C kills the command, and `run` then exits with 130 instead of dying of SIGINT. A shell takes that to mean that the program
# dealt with the key, and goes on with its script or loop. Breaks MOUNT4.
. "$(dirname "$0")/../lib.sh"
btrfs_source
echo one >"$DATA/file"
up --source "btrfs:$DATA" --workers 1 --catalogs 1
# The control is the same command without `run`.
run="$FARSNAP run --at $W/at --"
control && run=
FARSNAP_CONFIG=$LAB/worker-0.toml PYTHONPATH=$(dirname "$0") python3 -B - "$W" "$run" >"$W/said" <<'PY' || broken "the job didn't start"
import os, sys, time
from terminal import Terminal, within
w, run = sys.argv[1:]
with Terminal() as t:
    t.type(f"bash -c '{run} sleep 300; touch {w}/next'\n")
    assert within(60, lambda: t.states("sleep"))
    t.type("\x03")
    assert within(60, lambda: len(t.states("bash")) == 1)
    if os.path.exists(f"{w}/next"):
        print("after Ctrl-C had killed one step, the script went on to the next")
PY
[ ! -s "$W/said" ] || bug "$(cat "$W/said")"
held "Ctrl-C ended the script"
