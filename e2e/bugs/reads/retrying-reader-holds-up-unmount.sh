#!/bin/bash
# When a view ends, waiting calls fail, so `unmount` always works (JOB5). In an outage, a loader's 200 threads wait for a small file each, and try again
# 10 ms after an error. Nothing is cached, yet `unmount` takes a minute. In the control they give up at the first error.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../clients/common.bash"
btrfs_source 300M
files "$DATA" 200 4096
up --source "btrfs:$DATA" --workers 1 --catalogs 1 --stores 1 --rtt 5ms
must view job 0
must lab link cut >/dev/null
cat >"$W/loader.py" <<'PY'
import os, sys, threading, time
def load(fd):
    while True:
        try:
            return os.pread(fd, 4096, 0)
        except OSError:
            if sys.argv[2]:
                return
            time.sleep(0.01)
for i in range(200):
    threading.Thread(target=load, args=[os.open(f"{sys.argv[1]}/f{i}", os.O_RDONLY)]).start()
print("ready", flush=True)
PY
background python3 "$W/loader.py" "$W/job" "${CONTROL:-}" >"$W/ready"
disown
must within 30 test -s "$W/ready"
sleep 2
began=$SECONDS
LIMIT=30 on worker-0 unmount "$W/job" >/dev/null 2>&1 && held "unmount took $((SECONDS - began)) s"
[ $((SECONDS - began)) -ge 29 ] || broken "unmount failed"
bug "unmount hadn't returned after 30 s"
