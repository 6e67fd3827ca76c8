#!/bin/bash
# After a step, a job's script moves its directory of results aside, lets another node try again, and moves it back. Its agent hears all that.
# The agent is then paused while the script makes and removes 20,000 temporary files. In the control it isn't paused.
# Promise (writable.md): "Of two nodes that write one file, the later write wins", or the job fails.
# Cause: a witness forgets all that it has heard when the kernel's queue overflows, even the renames, which leave no other trace.
. "$(dirname "$0")/slurm.bash"
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
install -d -o $ADA -g $ADA "$DATA/p"
site
slurm
cat >"$OUT/churn.py" <<END
import os, time
for i in range($(cat /proc/sys/fs/fanotify/max_queued_events) + 4000):
    open(f"tmp/{i}", "w").close()
    os.unlink(f"tmp/{i}")
    if i % 500 == 0:
        time.sleep(0.03)
END
echo 'cd "$AT/p"; mkdir -p out; echo bad >out/model' >"$OUT/task"
cat >"$OUT/script" <<END
cd \$AT/p; mkdir out tmp; echo good >out/model; srun true
mv out out.bak; srun -D \$OUT -N1 -w worker-1 sh -e task; sleep 1; mv out.bak out; sleep 1; $GATE
python3 \$OUT/churn.py; touch \$OUT/churned; until [ -e \$OUT/end ]; do sleep 0.1; done
END
id=$(submit -N2 --farsnap-pin=trial --farsnap-writable="$KEPT" --farsnap-writable-size=64MiB "sh -e script")
at_gate
control || must lab pause worker-0
open_gate
must within 120 test -e "$OUT/churned"
control || must lab resume worker-0
touch "$OUT/end"
must within 90 over "$id"
found=$(cat "$KEPT/p/out/model") || broken "DIR has no model"
[ "$found" = good ] || ! in_state "$id" COMPLETED || bug "the job put the good model back last, and is COMPLETED; DIR has the $found one"
held "the job is $(state "$id"), and DIR has the $found model"
