#!/bin/bash
# A site's squeue is a shell script that calls the real one, and the controller is paused. A `run` on a DIR that a Slurm job once had waits
# until the real one gives up, after MessageTimeout. In the control the script uses exec.
# Promise (writable.md): if squeue "takes over 10 s, they start without that wait".
# Cause: command in slurm/queue.go kills only its child, and without a WaitDelay it then waits for the pipes to close.
. "$(dirname "$0")/slurm.bash"
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
install -d -o $ADA -g $ADA "$DATA/p"
site
slurm $'PrologFlags=Alloc\nMessageTimeout=100'
id=$(submit --farsnap-pin=trial --farsnap-writable="$KEPT" --farsnap-writable-size=64MiB 'echo 100 >$AT/p/epoch')
must within 60 over "$id"
must in_state "$id" COMPLETED
printf '#!/bin/sh\n%s %s "$@"\n' "$(! control || echo exec)" "$(command -v squeue)" >"$W/wrapper"
must install -m 755 "$W/wrapper" "$W/bin/squeue"
controller=$(cat "$W/slurm/slurmctld.pid")
on_exit "kill -CONT $controller"
must kill -STOP "$controller"
background job 'cp p/epoch $OUT/resumed' --pin trial 2>/dev/null
within 35 test -s "$OUT/resumed" || bug "the run hasn't started after 35 s"
held "the run started without the controller"
