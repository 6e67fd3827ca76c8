#!/bin/bash
# A job's script runs `chmod g+w out`. A step on the second node then closes that directory and writes a result in it. At last the script
# adds a log there. The control leaves the log out.
# Promise (writable.md): of two nodes the later change wins, and "No copy is open to a user whom its original keeps out".
# Cause: StyledAt (layer/baseline.go) is the ctime at the first survey after the chmod, and the script's node has none until its end.
. "$(dirname "$0")/slurm.bash"
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
install -d -o $ADA -g $ADA "$DATA/p" "$DATA/p/out"
site
slurm
must ada mkdir -m 755 "$KEPT"
echo 'chmod 700 "$AT/p/out"; echo secret >"$AT/p/out/result"' >"$OUT/task"
steps='chmod g+w $AT/p/out && srun -N1 -w worker-1 sh -e task'
control || steps+=' && touch $AT/p/out/log'
id=$(submit -N2 --farsnap-pin=trial --farsnap-writable="$KEPT" --farsnap-writable-size=64MiB "$steps")
must within 90 in_state "$id" COMPLETED
must test -s "$KEPT/p/out/result"
! as $BOB grep -s secret "$KEPT/p/out/result" || bug "the job's last chmod was 700, its copy has $(stat -c %a "$KEPT/p/out"), and bob reads the result"
held "the later chmod was kept"
