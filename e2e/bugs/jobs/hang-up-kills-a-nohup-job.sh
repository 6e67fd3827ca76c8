#!/bin/bash
# A script under nohup runs `farsnap run -- timeout 300 job`, and its terminal hangs up. `run` passes the ignored SIGHUP on to `timeout`,
# whose own process group never had it, and the job dies. So does a script's background job at a Ctrl-C. Breaks MOUNT4.
. "$(dirname "$0")/../lib.sh"
btrfs_source
echo one >"$DATA/file"
up --source "btrfs:$DATA" --workers 1 --catalogs 1
# The control is the same commands without `run`.
run="$FARSNAP run --at $W/at --"
control && run=
FARSNAP_CONFIG=$LAB/worker-0.toml PYTHONPATH=$(dirname "$0") python3 -B - "$run" >"$W/said" <<'PY' || broken "the job didn't start"
import os, signal, sys
from terminal import Terminal, within
job = f"{sys.argv[1]} timeout 300 sleep 300"
def ends(t, name, seconds):
    return within(seconds, lambda: not t.states(name).strip("Z"))
signal.signal(signal.SIGHUP, signal.SIG_DFL)
with Terminal() as t:
    t.type(f"nohup bash -c '{job}; true' >/dev/null 2>&1 &\ntail -f /dev/null &\n")
    assert within(60, lambda: t.states("sleep") and t.states("tail"))
    os.kill(t.shell, signal.SIGHUP)  # as a hang-up does
    assert ends(t, "tail", 60)
    if ends(t, "sleep", 5):
        print("a hang-up killed a job under nohup.")
with Terminal() as t:
    t.type(f"bash -c '{job} & tail -f /dev/null'\n")
    assert within(60, lambda: t.states("sleep") and t.states("tail"))
    t.type("\x03")
    assert ends(t, "tail", 60)
    if ends(t, "sleep", 5):
        print("Ctrl-C killed a script's background job.")
PY
[ ! -s "$W/said" ] || bug "$(xargs -d '\n' <"$W/said")"
held "both jobs went on"
