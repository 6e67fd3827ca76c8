#!/bin/bash
# A job's script keeps its state in a mapped file, as numpy.memmap does. It stores to it, another node writes that path, and it stores again, flushes and closes.
# In the control it also flushes after the first store.
# Promise (writable.md): "Of two nodes that write one file, the later write wins".
# Cause: a store to a dirty page sets no time and gives no event, but layer/testimony.go takes the mtime for the write's moment. The file's close isn't heard.
. "$(dirname "$0")/slurm.bash"
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
install -d -o $ADA -g $ADA "$DATA/p"
site
slurm
cat >"$OUT/work.py" <<'END'
import mmap, os, subprocess, sys, time
path = os.environ["AT"] + "/p/state"
for attempt in range(20):
    with open(path, "w+b") as f:
        f.truncate(4)
        with mmap.mmap(f.fileno(), 4) as m:
            m[:] = b"1st\n"
            first = os.stat(path).st_mtime_ns
            if sys.argv[1]:
                m.flush()
            subprocess.run(["srun", "-N1", "-w", "worker-1", "sh", "-c", "sleep 0.2; echo 2nd >" + path], check=True)
            time.sleep(0.2)
            m[:] = b"3rd\n"
            m.flush()
    # Anybody's sync, or the kernel's own writeback, cleans the page as the control's flush does.
    if sys.argv[1] or os.stat(path).st_mtime_ns == first:
        sys.exit()
sys.exit("the page never stayed dirty")
END
echo "python3 work.py '${CONTROL:-}'" >"$OUT/script"
id=$(submit -N2 --farsnap-pin=trial --farsnap-writable="$KEPT" --farsnap-writable-size=64MiB "sh -e script")
must within 90 over "$id"
must in_state "$id" COMPLETED
found=$(cat "$KEPT/p/state")
[ "$found" = 3rd ] || bug "the job is COMPLETED, and DIR has the $found of its three writes"
held "the later write won"
