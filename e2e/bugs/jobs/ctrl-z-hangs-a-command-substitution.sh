#!/bin/bash
# A shell ignores SIGTSTP in $(...), since nothing could continue what stopped there. `run` drops that, for itself and its command.
# So Ctrl-Z during x=$(farsnap run ...) stops both, and a shell that isn't its terminal's first, as after `su`, waits for good. Breaks MOUNT4.
. "$(dirname "$0")/../lib.sh"
btrfs_source
echo one >"$DATA/file"
up --source "btrfs:$DATA" --workers 1 --catalogs 1
cat >"$W/job" <<-END
	touch $W/began
	until [ -e $W/go ]; do sleep 0.1; done
	cat $W/at/file
END
# The control is the same command without `run`.
command="$FARSNAP run --at $W/at -- sh $W/job"
control && echo one >"$W/at/file" && command="sh $W/job"
FARSNAP_CONFIG=$LAB/worker-0.toml python3 - "$W" "$command" <<'PY' || broken "the job didn't start"
import os, pty, sys, time
w, command = sys.argv[1:]
def within(seconds, name):
    end = time.time() + seconds
    while not os.path.exists(f"{w}/{name}") and time.time() < end:
        time.sleep(0.1)
    return os.path.exists(f"{w}/{name}")
shell, terminal = pty.fork()
if not shell:
    import signal
    signal.signal(signal.SIGTSTP, signal.SIG_DFL)
    os.execvpe("bash", ["bash", "--norc", "-i"], {**os.environ, "HISTFILE": "/dev/null"})
# The kernel stops nothing in the group of a session's first shell.
os.write(terminal, b"bash --norc -i\n")
os.write(terminal, f'x=$({command}); echo "$x" >{w}/read\n'.encode())
began = within(60, "began")
os.write(terminal, b"\x1a")
time.sleep(2)
open(f"{w}/go", "w").close()
within(20, "read")
os.system(f"ps -o stat=,comm= -s {shell} >{w}/left; mv {w}/read {w}/result 2>/dev/null")
os.killpg(os.tcgetpgrp(terminal), 9)
os.kill(shell, 9)
sys.exit(not began)
PY
grep -qs one "$W/result" || bug "20 s after the job could have ended, the shell still waits: $(xargs <"$W/left")"
held "Ctrl-Z was ignored, and the job ended"
