#!/bin/bash
# A running job loses the cold blocks of a file to a broken hold, and loads it with numpy.fromfile, which ignores EIO. The
# array is wrong, and `farsnap run` exits 0. There is no --read-timeout. The control's hold stays. It needs python3-numpy.
# Cause: FS.read in internal/worker/fusefs/read.go only returns the error; neither the reader nor `run` is told in any other way.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/deployed.bash"
for python in python3 "$(command -pv python3)" ""; do "$python" -c 'import numpy' 2>/dev/null && break; done
[ -n "$python" ] || broken "install python3-numpy"
btrfs_source 300M
head -c 9M /dev/urandom | tr -d '\0' | head -c 8M >"$W/truth"
must cp "$W/truth" "$DATA/weights"
up --source "btrfs:$DATA" --catalogs 1 --stores 1 --workers 1 --rtt 5ms
cat >"$W/job.py" <<'PY'
import numpy, os, sys, time
os.chdir(sys.argv[1])
with open("at/weights", "rb", buffering=0) as f:
    f.seek(4096)
    f.read(1)
open("ready", "w").close()
while not os.path.exists("go"):
    time.sleep(0.1)
numpy.fromfile("at/weights", "u1").tofile("got")
PY
LIMIT=90 background on worker-0 run --at "$W/at" -- "$python" "$W/job.py" "$W" 2>"$W/said"
job=$!
must within 30 test -e "$W/ready"
rm "$DATA/weights"
must snap >/dev/null
control || must on source holds break 1 >/dev/null
touch "$W/go"
wait $job || refused "run exited with $?: $(last_line "$W/said")"
size=$(stat -c %s "$W/got") || broken "the job wrote nothing"
cmp -s "$W/got" "$W/truth" ||
	bug "run exited with 0, and the array has $size of 8388608 bytes, of which $(tr -cd '\0' <"$W/got" | wc -c) are false zeros"
held "the array is right"
