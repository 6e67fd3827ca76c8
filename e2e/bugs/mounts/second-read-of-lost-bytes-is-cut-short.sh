#!/bin/bash
# Under --read-timeout a job has read a file. The kernel keeps its start, the stores evict it, and its hold is broken. A second read
# returns that start and no error. In the control the kernel has kept nothing. Breaks B4.
. "$(dirname "$0")/../lib.sh"
btrfs_source
head -c 8M /dev/urandom >"$DATA/shard"
up --source "btrfs:$DATA" --workers 1 --catalogs 1 --stores 1
must view job 0 --read-timeout 1h
cat "$W/job/shard" >/dev/null || broken "the file can't be read"
lab kill worker-0 # This empties the agent's memory, and not the kernel's.
must lab start worker-0
must dd if="$W/job/shard" iflag=nocache bs=1M skip="$(control && echo 0 || echo 1)" count=0 status=none
must on worker-0 evict shard >/dev/null
rm "$DATA/shard"
must snap >/dev/null
must on source holds break 1 >/dev/null
control || [ "$(fincore -bno RES "$W/job/shard")" -gt 0 ] || broken "the kernel has kept nothing"
timeout -s KILL 120 dd if="$W/job/shard" of="$W/part" bs=4M count=1 status=none
case $? in
0) bug "dd copied $(stat -c %s "$W/part") of 4194304 bytes, and exited with 0" ;;
1 | 135) held "the read failed, or its reader got SIGBUS" ;;
*) broken "the read didn't end" ;;
esac
