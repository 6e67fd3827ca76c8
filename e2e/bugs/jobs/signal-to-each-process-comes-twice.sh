#!/bin/bash
# A supervisor signals each process of a job by itself, as systemd does with a control group. The command gets that signal, and then
# `run` passes it on again. Breaks MOUNT4. The control is the same command without `run`.
. "$(dirname "$0")/../lib.sh"
btrfs_source
echo one >"$DATA/file"
up --source "btrfs:$DATA" --workers 1 --catalogs 1
mkdir -p "$W/at"
run=("$FARSNAP" run --at "$W/at" --)
control && run=()
# The job has a session to itself. Unlike the others, real-time signals don't merge, so they can be counted.
FARSNAP_CONFIG=$LAB/worker-0.toml timeout -k 5 120 setsid -w "${run[@]}" python3 -c '
import contextlib, os, signal
signal.pthread_sigmask(signal.SIG_BLOCK, [40])
for pid in sorted((int(name) for name in os.listdir("/proc") if name.isdigit()), reverse=True):
    with contextlib.suppress(ProcessLookupError):
        if os.getsid(pid) == os.getsid(0):
            os.kill(pid, 40)
count = 0
while signal.sigtimedwait([40], 15):
    count += 1
print(count)' >"$W/count" || broken "the job failed"
[ "$(cat "$W/count")" = 1 ] || bug "one signal to each process reached the command $(cat "$W/count") times"
held "the command got the signal once"
