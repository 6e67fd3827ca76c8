#!/bin/bash
# No fault. The script of a two-node job replaces ONE file 110,000 times, by mkstemp, chmod and rename. It then makes out/status, and a step on the other node
# later rewrites that. In the control it replaces the file 1,000 times.
# Promise (writable.md): "the later write wins", unless "a step changes over 100,000 files".
# Cause: the witness counts names that are long gone against maxHeard, and survey.date then drops all of its testimony, even that since the reset.
. "$(dirname "$0")/slurm.bash"
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
install -d -o $ADA -g $ADA "$DATA/p"
site
slurm
echo 'cd "$AT/p"; mkdir -p out; echo done >out/status' >"$OUT/task"
cat >"$OUT/work.py" <<-'END'
	import os, sys, tempfile
	os.mkdir("work")
	for i in range(int(sys.argv[1])):
	    fd, name = tempfile.mkstemp(dir="work")
	    os.fchmod(fd, 0o644), os.close(fd), os.rename(name, "work/progress")
END
count=110000
! control || count=1000
id=$(submit -N2 --farsnap-pin=trial --farsnap-writable="$KEPT" --farsnap-writable-size=64MiB \
	"cd \$AT/p; python3 \$OUT/work.py $count || exit; sleep 2; mkdir out; echo started >out/status; sleep 1; srun -D \$OUT -N1 -w worker-1 sh -e task; echo bye | tee log >out/log")
must within 200 over "$id"
in_state "$id" COMPLETED || bug "the job is $(state "$id"): $(log "$id" | grep -m 1 farsnap:)"
must grep -qx 'done' "$KEPT/p/out/status"
held "the later write won"
