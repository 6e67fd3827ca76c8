#!/bin/bash
# With the link cut, a Python job waits for a cold file. Its owner presses Ctrl-C, which Python catches and so does nothing, and then uses `kill`.
# After any caught signal, SIGTERM no longer ends the wait: only SIGKILL does. Breaks MOUNT9.
. "$(dirname "$0")/../lib.sh"
btrfs_source
head -c 100K /dev/urandom >"$DATA/cold"
up --source "btrfs:$DATA" --workers 1 --catalogs 1 --stores 1
must lab link cut >/dev/null

FARSNAP_CONFIG=$LAB/worker-0.toml timeout 100 python3 - "$FARSNAP" "$W/at" "${CONTROL:-}" >"$W/outcome" <<'PY' || broken "the job didn't wait"
import os, pty, signal, sys, time
farsnap, at, control = sys.argv[1:]
run, terminal = pty.fork()
if not run:
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    os.execv(farsnap, [farsnap, "run", "--at", at, "--", sys.executable, "-c", f"open('{at}/cold', 'rb').read()"])
said = b""
while b"is waiting" not in said:
    said += os.read(terminal, 1000)
if not control:
    os.write(terminal, b"\x03")
    time.sleep(2)
for _ in range(20):
    os.kill(run, signal.SIGTERM)
    time.sleep(1)
    if os.waitpid(run, os.WNOHANG)[0]:
        break
else:
    print("alive")
    os.kill(run, signal.SIGKILL)
PY
[ ! -s "$W/outcome" ] || bug "after a Ctrl-C, the waiting job outlived 20 SIGTERMs in 20 s"
held "SIGTERM ended the job"
