#!/bin/bash
# After a step, a job's script renames a thousand files some 200 times each. It then moves its directory of results aside, lets another node try again, and moves
# it back. Its agent is restarted before the script ends. In the control it renames them 10 times.
# Promise (writable.md): "Of two nodes that write one file, the later write wins", or the job fails.
# Cause: the log of renames has a record for each rename, not each name, and drops all new ones without a trace once it has 400,000.
. "$(dirname "$0")/slurm.bash"
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
install -d -o $ADA -g $ADA "$DATA/p"
site
slurm
cat >"$OUT/churn.py" <<END
import os, time
for i in range(1000):
    open(f"queue/{i}.0", "w").close()
for turn in range($(control && echo 10 || echo 500)):
    if os.path.exists("$OUT/enough"):
        break
    for i in range(1000):
        os.rename(f"queue/{i}.{turn % 2}", f"queue/{i}.{1 - turn % 2}")
    time.sleep(0.03)
END
echo 'cd "$AT/p"; mkdir -p out; echo bad >out/model' >"$OUT/task"
cat >"$OUT/script" <<END
cd \$AT/p; mkdir out queue; echo good >out/model; srun true; python3 \$OUT/churn.py; sleep 1
mv out out.bak; srun -D \$OUT -N1 -w worker-1 sh -e task; sleep 1; mv out.bak out; sleep 1; $GATE
END
id=$(submit -N2 --farsnap-pin=trial --farsnap-writable="$KEPT" --farsnap-writable-size=64MiB "sh -e script")
# The kernel merges events for a slow listener, so the number of turns varies.
has_enough() { [ -e "$OUT/waiting" ] || [ -n "$(find "$LAB"/data/worker-0/layers/*/renames -size +6399999c 2>/dev/null)" ]; }
must within 300 has_enough
touch "$OUT/enough"
at_gate
lab kill worker-0 && must lab start worker-0
open_gate
must within 90 over "$id"
found=$(cat "$KEPT/p/out/model") || broken "DIR has no model"
[ "$found" = good ] || ! in_state "$id" COMPLETED || bug "the job put the good model back last, and is COMPLETED; DIR has the $found one"
held "the job is $(state "$id"), and DIR has the $found model"
