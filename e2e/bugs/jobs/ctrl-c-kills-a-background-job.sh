#!/bin/bash
# A script starts a job with &, which makes it ignore SIGINT and SIGQUIT. `run` drops that, for itself and its command. So a Ctrl-C
# that is meant for the script's `tail -f` kills the job too. Breaks MOUNT4.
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
    t.type(f"bash -c '{run} sleep 300 & tail -f /dev/null'\n")
    assert within(60, lambda: t.states("sleep") and t.states("tail"))
    t.type("\x03")
    assert within(60, lambda: not t.states("tail").strip("Z"))
    if within(5, lambda: not t.states("sleep").strip("Z")):
        print("Ctrl-C killed a job that was started with SIGINT ignored")
PY
[ ! -s "$W/said" ] || bug "$(cat "$W/said")"
held "the job went on"
