#!/bin/bash
# After a step, a job's script renames 15,000 files. The disk of agent.dir is full during some more renames, and then gets 100 KiB of room. The script moves its
# directory of results aside, lets another node try again, and moves it back. The agent is restarted before the script ends. In the control the disk gets all its room back.
# Promise (writable.md): "Of two nodes that write one file, the later write wins", or the job fails.
# Cause: after one failed write, the log of renames adds nothing until there is room for a second copy of all of it.
. "$(dirname "$0")/slurm.bash"
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
install -d -o $ADA -g $ADA "$DATA/p"
site
own_disk worker-0 600M
slurm
cat >"$OUT/churn.py" <<'END'
import os, sys, time
for i in range(int(sys.argv[1]), int(sys.argv[2])):
    open(f"tmp/{i}", "w").close()
    os.rename(f"tmp/{i}", "tmp/last")
    if i % 200 == 0:
        time.sleep(0.02)
END
echo 'cd "$AT/p"; mkdir -p out; echo bad >out/model' >"$OUT/task"
cat >"$OUT/script" <<END
stop() { sleep 1; touch \$OUT/\$1; while [ -e \$OUT/\$1 ]; do sleep 0.1; done; }
cd \$AT/p; mkdir out tmp; echo good >out/model; srun true; python3 \$OUT/churn.py 0 15000; stop grown
python3 \$OUT/churn.py 15000 15400; stop refused
mv out out.bak; srun -D \$OUT -N1 -w worker-1 sh -e task; sleep 1; mv out.bak out; stop moved
END
id=$(submit -N2 --farsnap-pin=trial --farsnap-writable="$KEPT" --farsnap-writable-size=64MiB "sh -e script")
filler=$LAB/data/worker-0/filler
must within 90 test -e "$OUT/grown"
must fallocate -l 100K "$filler.small"
for size in 1M 1K; do dd if=/dev/zero of="$filler" bs=$size oflag=append conv=notrunc,fsync 2>/dev/null; sync -f "$filler"; done
rm "$OUT/grown"
must within 60 test -e "$OUT/refused"
! control || rm "$filler"
rm "$filler.small" && sync -f "$LAB/data/worker-0"
rm "$OUT/refused"
must within 60 test -e "$OUT/moved"
lab kill worker-0 && rm -f "$filler" && must lab start worker-0
rm "$OUT/moved"
must within 90 over "$id"
found=$(cat "$KEPT/p/out/model") || broken "DIR has no model"
[ "$found" = good ] || ! in_state "$id" COMPLETED || bug "the job put the good model back last, and is COMPLETED; DIR has the $found one"
held "the job is $(state "$id"), and DIR has the $found model"
