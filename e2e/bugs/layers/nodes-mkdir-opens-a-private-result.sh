#!/bin/bash
# No fault. The script of a two-node job makes out, closes it with chmod, and writes a result there. A step on the other node then runs `mkdir -p out`, and adds a shard.
# In the control that step makes out with mode 700.
# Promise (writable.md): "No copy is open to a user whom its original keeps out".
# Cause: the later mkdir gives the directory its mode (closesLater in layer/restyle.go), and the first node's files are copied below that with their own modes.
. "$(dirname "$0")/slurm.bash"
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
install -d -o $ADA -g $ADA "$DATA/p"
site
slurm
must ada mkdir -m 755 "$KEPT"
echo "umask 022; cd \$AT/p; mkdir -p $(! control || echo -m 700) out; echo shard >out/shard" >"$OUT/task"
id=$(submit -N2 --farsnap-pin=trial --farsnap-writable="$KEPT" --farsnap-writable-size=64MiB \
	'umask 022; cd $AT/p && mkdir out && chmod 700 out && echo secret >out/result && srun -D $OUT -N1 -w worker-1 sh -e task')
must within 90 in_state "$id" COMPLETED
must ada grep -q secret "$KEPT/p/out/result"
! as $BOB grep -sq secret "$KEPT/p/out/result" || bug "the result was in a directory of mode 700, which is kept as $(stat -c %a "$KEPT/p/out"), and bob reads it"
held "the result is closed to bob"
