#!/bin/bash
# A job's process group is sent one real-time signal 20 times, half a millisecond apart. The command gets it more than 20 times,
# though docs/internals/promises.md says that `run` doesn't repeat a group's signal. In the control the command runs without `run`.
. "$(dirname "$0")/../lib.sh"
btrfs_source 300M
up --source "btrfs:$DATA" --catalogs 1 --stores 1 --workers 1 --rtt 2ms
cat >"$W/count.py" <<'END'
import signal
signal.pthread_sigmask(signal.SIG_BLOCK, [40])
print('ready', flush=True)
input()
print(sum(1 for _ in iter(lambda: signal.sigtimedwait([40], 1), None)))
END
cat >"$W/send.py" <<'END'
import os, subprocess, sys, time
job = subprocess.Popen(sys.argv[1:], stdin=subprocess.PIPE, stdout=subprocess.PIPE, start_new_session=True, text=True)
job.stdout.readline()
for _ in range(20):
    os.killpg(job.pid, 40)
    time.sleep(.0005)
print(int(job.communicate('\n')[0]))
END
wrapper=("$FARSNAP" run --at "$W/at" --)
! control || wrapper=()
for _ in {1..10}; do
	count=$(FARSNAP_CONFIG=$LAB/worker-0.toml timeout 60 python3 "$W/send.py" "${wrapper[@]}" python3 "$W/count.py") || broken "the job failed"
	[ "$count" = 20 ] || bug "20 signals were sent, and the command got $count"
done
held "the command got each signal once"
