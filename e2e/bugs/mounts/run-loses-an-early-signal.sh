#!/bin/bash
# A SIGTERM or Ctrl-C that reaches `run` after its view is granted, and before its command starts, is caught and forgotten.
# The job that was cancelled runs to its end, and `run` exits with 0. Breaks MOUNT4.
. "$(dirname "$0")/../lib.sh"
btrfs_source
up --source "btrfs:$DATA" --workers 1 --catalogs 1 --stores 1

FARSNAP_CONFIG=$LAB/worker-0.toml timeout 100 python3 - "$FARSNAP" "$W" "${CONTROL:-}" >"$W/lost" <<'PY' || broken "the jobs didn't run"
import glob, os, pty, signal, sys
farsnap, w, control = sys.argv[1:]

def has_child(pid):
    try:
        return any(open(path).read() for path in glob.glob(f"/proc/{pid}/task/*/children"))
    except OSError:
        return False

lost = 0
for i in range(10):
    run, terminal = pty.fork()
    if not run:
        os.execv(farsnap, [farsnap, "run", "--at", f"{w}/at", "--", "sh", "-c", f": >{w}/started-{i}; until [ -e {w}/sent-{i} ]; do sleep 0.1; done; sleep 3"])
    # Its first child comes just before the command.
    while not (os.path.exists(f"{w}/started-{i}") or not control and has_child(run)):
        pass
    os.kill(run, signal.SIGTERM)
    open(f"{w}/sent-{i}", "w").close()
    lost += os.waitpid(run, 0)[1] == 0
print(lost)
PY
[ "$(cat "$W/lost")" = 0 ] || bug "$(cat "$W/lost") of 10 jobs that got SIGTERM as they started ran to their end, with status 0"
held "SIGTERM ended every job"
