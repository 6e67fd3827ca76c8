#!/bin/bash
# After a step, a job's script moves its directory of results aside, lets another node try again, moves it back and adds a log. Its agent
# is dead during all that. In the control it is started again first.
# Promise (writable.md): "Of two nodes that write one file, the later write wins", or the job fails.
# Cause: no witness hears the renames, and the layer is as if the script had only added files.
. "$(dirname "$0")/slurm.bash"
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
install -d -o $ADA -g $ADA "$DATA/p"
site
slurm
echo 'cd "$AT/p"; mkdir -p run/out; echo bad >run/out/model' >"$OUT/task"
cat >"$OUT/script" <<END
mkdir -p \$AT/p/run/out; cd \$AT/p/run; echo good >out/model; srun true; $GATE
mv out out.bak; (cd \$OUT; srun -N1 -w worker-1 sh -e task); sleep 1; mv out.bak out; touch out/log log
touch \$OUT/moved; until [ -e \$OUT/end ]; do sleep 0.1; done
END
id=$(submit -N2 --farsnap-pin=trial --farsnap-writable="$KEPT" --farsnap-writable-size=64MiB "sh -e script")
at_gate
lab kill worker-0
! control || must lab start worker-0
open_gate
must within 60 test -e "$OUT/moved"
control || must lab start worker-0
touch "$OUT/end"
must within 90 over "$id"
found=$(cat "$KEPT/p/run/out/model") || broken "DIR has no model"
[ "$found" = good ] || ! in_state "$id" COMPLETED || bug "the job put the good model back last, and is COMPLETED; DIR has the $found one"
held "the job is $(state "$id"), and DIR has the $found model"
