#!/bin/bash
# After a step, a job's script moves its directory of results aside, lets another node try again, and moves it back. It then makes 140,000 temporary files,
# and removes them. There is no fault. In the control it makes 1,000.
# Promise (writable.md): "Of two nodes that write one file, the later write wins", or the job fails.
# Cause: a witness that has heard of too many files forgets all, even the renames, which leave no other trace.
. "$(dirname "$0")/slurm.bash"
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
install -d -o $ADA -g $ADA "$DATA/p"
site
slurm
cat >"$OUT/churn.py" <<END
import os, time
for i in range($(control && echo 1000 || echo 140000)):
    open(f"tmp/{i}", "w").close()
    os.truncate(f"tmp/{i}", 1)
    os.chmod(f"tmp/{i}", 0o600)
    if i % 1000 == 0:
        time.sleep(0.02)
END
echo 'cd "$AT/p"; mkdir -p out; echo bad >out/model' >"$OUT/task"
cat >"$OUT/script" <<END
cd \$AT/p; mkdir out tmp; echo good >out/model; srun true
mv out out.bak; srun -D \$OUT -N1 -w worker-1 sh -e task; sleep 1; mv out.bak out; sleep 1
python3 \$OUT/churn.py; rm -r tmp
END
id=$(submit -N2 --farsnap-pin=trial --farsnap-writable="$KEPT" --farsnap-writable-size=1200MiB "sh -e script")
must within 300 over "$id"
found=$(cat "$KEPT/p/out/model") || broken "DIR has no model"
[ "$found" = good ] || ! in_state "$id" COMPLETED || bug "the job put the good model back last, and is COMPLETED; DIR has the $found one"
held "the job is $(state "$id"), and DIR has the $found model"
