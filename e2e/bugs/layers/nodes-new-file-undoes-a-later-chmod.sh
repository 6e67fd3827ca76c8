#!/bin/bash
# A step on the second node runs `chmod g+w out`. The script then closes that directory, and another step on the second node writes a file in it.
# In the control the first node writes that file.
# Promise (writable.md): of two nodes the later change wins, and modes are kept.
# Cause: noteStyle in layer/restyle.go dates a directory's old chmod anew by its ctime, which each new file in it moves.
. "$(dirname "$0")/slurm.bash"
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
install -d -o $ADA -g $ADA "$DATA/p" "$DATA/p/out"
site
slurm
must ada mkdir -m 755 "$KEPT"
echo 'echo secret >"$AT/p/out/result"' >"$OUT/task"
flags=(--farsnap-pin=trial --farsnap-writable="$KEPT" --farsnap-writable-size=64MiB)
steps='srun -N1 -w worker-1 chmod g+w $AT/p/out && chmod 700 $AT/p/out'
id=$(submit -N2 "${flags[@]}" "$steps && srun -N1 -w worker-$(control && echo 0 || echo 1) sh -e task")
must within 90 in_state "$id" COMPLETED
must test -s "$KEPT/p/out/result"
! as $BOB grep -s secret "$KEPT/p/out/result" || bug "the job's last chmod was 700, its copy has $(stat -c %a "$KEPT/p/out"), and bob reads the result"
held "the later chmod was kept"
