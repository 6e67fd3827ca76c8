#!/bin/bash
# A supervisor with no terminal interrupts a script by sending SIGINT to its process group. That kills `run`'s command, but `run` exits
# with 130, so bash goes on to the next step, and the script succeeds. Breaks MOUNT4. The control is the same script without `run`.
. "$(dirname "$0")/../lib.sh"
btrfs_source
echo one >"$DATA/file"
up --source "btrfs:$DATA" --workers 1 --catalogs 1
run="$FARSNAP run --at $W/at --"
control && run=
FARSNAP_CONFIG=$LAB/worker-0.toml timeout -k 5 120 python3 - "$W" "$run" <<'PY' || broken "the script didn't start or end"
import os, signal, subprocess, sys, time
w, run = sys.argv[1:]
script = subprocess.Popen(["bash", "-c", f"{run} sleep 100; touch {w}/next"], start_new_session=True,
                          preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL))
while not subprocess.getoutput(f"pgrep -g {script.pid} -x sleep"):
    time.sleep(0.1)
os.killpg(script.pid, signal.SIGINT)
script.wait(60)
PY
[ ! -e "$W/next" ] || bug "after SIGINT to its group had killed one step, the script went on to the next"
held "SIGINT ended the script"
