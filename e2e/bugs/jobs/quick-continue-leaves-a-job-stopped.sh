#!/bin/bash
# A job's group gets SIGTSTP and, within a few milliseconds, SIGCONT, as from a tool that throttles it. `run` acts on the SIGTSTP
# after the SIGCONT, and stops itself and its command, which nothing then continues. Breaks MOUNT4.
. "$(dirname "$0")/../lib.sh"
btrfs_source
echo one >"$DATA/file"
up --source "btrfs:$DATA" --workers 1 --catalogs 1
# The control is the same command without `run`.
command=("$FARSNAP" run --at "$W/at" --)
control && command=()
FARSNAP_CONFIG=$LAB/worker-0.toml python3 - "${command[@]}" sh -c 'echo $$; exec sleep 600' >"$W/said" <<'PY' || broken "the job didn't start"
import os, signal, subprocess, sys, time
signal.signal(signal.SIGTSTP, signal.SIG_DFL)
job = subprocess.Popen(sys.argv[1:], stdout=subprocess.PIPE, process_group=0)
command = int(job.stdout.readline())
def stopped():
    return [name for name, pid in (("run", job.pid), ("its command", command)) if "\nState:\tT" in open(f"/proc/{pid}/status").read()]
for attempt in range(300):
    os.killpg(job.pid, signal.SIGTSTP)
    end = time.perf_counter() + attempt % 20 * 50e-6
    while time.perf_counter() < end:
        pass
    os.killpg(job.pid, signal.SIGCONT)
    time.sleep(0.05)
    if stopped():
        time.sleep(10)
        if stopped():
            print(f"10 s after SIGCONT number {attempt + 1}, these are still stopped:", " and ".join(stopped()))
            break
os.killpg(job.pid, signal.SIGKILL)
PY
[ ! -s "$W/said" ] || bug "$(cat "$W/said")"
held "the job went on after each of 300 stops"
