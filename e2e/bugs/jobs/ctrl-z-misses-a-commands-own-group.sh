#!/bin/bash
# `timeout` makes a process group of its own, so Ctrl-Z reaches only `run` and its witness. The stopped witness tells nobody, and the
# shell says "Stopped" of a job that goes on. The manual says that the command gets SIGTSTP if `run` is stopped. Breaks MOUNT4.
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
    t.type(f"{run} timeout 300 sleep 300\n")
    assert within(60, lambda: t.states("sleep"))
    t.type("\x1a")
    if not within(15, lambda: t.states("timeout") + t.states("sleep") == "TT"):
        print("15 s after Ctrl-Z, timeout and its sleep are in the states", t.states("timeout"), "and", t.states("sleep"))
PY
[ ! -s "$W/said" ] || bug "$(cat "$W/said")"
held "Ctrl-Z stopped the job"
