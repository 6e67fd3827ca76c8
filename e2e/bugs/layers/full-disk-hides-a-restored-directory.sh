#!/bin/bash
# After a step, a job's script moves its directory of results aside, lets another node try again, and moves it back. The disk of agent.dir is full
# during all that. It gets room again, and the agent is restarted before the script ends. In the control it has room all along.
# Promise (writable.md): "Of two nodes that write one file, the later write wins", or the job fails.
# Cause: the log of renames drops what it can't write, and neither tries again nor says that it has a gap.
. "$(dirname "$0")/slurm.bash"
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
install -d -o $ADA -g $ADA "$DATA/p"
site
own_disk worker-0 600M
slurm
echo 'cd "$AT/p"; mkdir -p out; echo bad >out/model' >"$OUT/task"
cat >"$OUT/script" <<END
cd \$AT/p; mkdir out; echo good >out/model; srun true; $GATE
mv out out.bak; srun -D \$OUT -N1 -w worker-1 sh -e task; sleep 1; mv out.bak out; sleep 1
touch \$OUT/moved; until [ -e \$OUT/end ]; do sleep 0.1; done
END
id=$(submit -N2 --farsnap-pin=trial --farsnap-writable="$KEPT" --farsnap-writable-size=64MiB "sh -e script")
at_gate
filler=$LAB/data/worker-0/filler
control || for size in 1M 1K; do dd if=/dev/zero of="$filler" bs=$size oflag=append conv=notrunc,fsync 2>/dev/null; sync -f "$filler"; done
open_gate
must within 60 test -e "$OUT/moved"
rm -f "$filler" && sleep 2
lab kill worker-0 && must lab start worker-0
touch "$OUT/end"
must within 90 over "$id"
found=$(cat "$KEPT/p/out/model") || broken "DIR has no model"
[ "$found" = good ] || ! in_state "$id" COMPLETED || bug "the job put the good model back last, and is COMPLETED; DIR has the $found one"
held "the job is $(state "$id"), and DIR has the $found model"
