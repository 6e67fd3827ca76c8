#!/bin/bash
# A project's directory is setgid, has a default ACL, and has a group that ada isn't in. Both nodes of her job run mkdir -p out there.
# The next job should find out as they both left it. In the control only one node does.
# Promise (writable.md): the next job starts with those files, and a directory that both have made is closed only "to those whom either keeps out".
# Cause: respectStyle in layer/restyle.go narrows the second node's directory by the first one's copy, which is 700 since it lacks the group, and noteOriginal records that.
. "$(dirname "$0")/slurm.bash"
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
install -d -o $ADA -g 50 -m 2775 "$DATA/p"
setfacl -dm u:$BOB:rwx "$DATA/p"
site
slurm
nodes=2
! control || nodes=1
echo 'cd "$AT/p"; mkdir -p out; echo shard >out/$SLURM_PROCID; stat -c "%a %g" out >"$OUT/left"' >"$OUT/task"
id=$(submit -N$nodes --farsnap-pin=trial --farsnap-writable="$KEPT" --farsnap-writable-size=64MiB "srun sh -e task")
must within 90 over "$id"
must in_state "$id" COMPLETED
found=$(job 'stat -c "%a %g" p/out' --pin trial) || broken "the next job failed"
[ "$found" = "$(cat "$OUT/left")" ] || bug "each node left out with the mode and group $(cat "$OUT/left"), and the next job finds $found"
held "the next job finds $found"
