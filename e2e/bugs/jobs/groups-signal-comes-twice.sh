#!/bin/bash
# A supervisor signals a job's whole process group. The command gets that signal, and then `run` passes it on again. Breaks MOUNT4.
. "$(dirname "$0")/../lib.sh"
btrfs_source
echo one >"$DATA/file"
up --source "btrfs:$DATA" --workers 1 --catalogs 1
mkdir -p "$W/at"
# The control is the same command without `run`.
run=("$FARSNAP" run --at "$W/at" --)
control && run=()
# Unlike the others, real-time signals don't merge, so they can be counted.
FARSNAP_CONFIG=$LAB/worker-0.toml timeout -k 5 120 setsid -w "${run[@]}" python3 -c '
import os, signal, time
signal.pthread_sigmask(signal.SIG_BLOCK, [40])
time.sleep(2)
os.killpg(0, 40)
count = 0
while signal.sigtimedwait([40], 3):
    count += 1
print(count)' >"$W/count" || broken "the job failed"
[ "$(cat "$W/count")" = 1 ] || bug "one signal to the group reached the command $(cat "$W/count") times"
held "the command got the signal once"
