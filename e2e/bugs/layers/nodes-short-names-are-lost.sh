#!/bin/bash
# A job's two nodes write different files at the top of a subtree: the script 100, 102 and so on, and then a step on the other node 101, 103
# and so on. The job is COMPLETED, its layers are gone, and DIR lacks some of the script's files. In the control the names have four digits.
# Promise (LAYER3, LAYER10): a job's changes are copied out, or it fails.
. "$(dirname "$0")/slurm.bash"
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
install -d -o $ADA -g $ADA "$DATA/p"
site
slurm
first=100
! control || first=1000
echo 'cd "$AT/p"; for i in $(seq "$1" 2 $(($1 + 18))); do echo "result $i" >"$i"; done' >"$OUT/task"
id=$(submit -N2 --farsnap-subtree=p --farsnap-pin=trial --farsnap-writable="$KEPT" --farsnap-writable-size=64MiB \
	"sh -e task $first && sleep 1 && srun -N1 -w worker-1 sh -e task $((first + 1))")
must within 90 over "$id"
must in_state "$id" COMPLETED
missing=$(for i in $(seq $first $((first + 19))); do grep -qsx "result $i" "$KEPT/$i" || echo "$i"; done | xargs)
[ -z "$missing" ] || bug "the job is COMPLETED and said '$(log "$id")', and of its 20 files DIR lacks $missing"
held "DIR has all 20 files"
