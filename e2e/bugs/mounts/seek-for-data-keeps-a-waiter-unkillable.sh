#!/bin/bash
# Two processes have a file open. The agent restarts with the catalog node down, and each asks for SEEK_DATA, as `cp` and `tar` do.
# The second can't be killed. Breaks MOUNT9. In the control the agent runs on.
. "$(dirname "$0")/../lib.sh"
btrfs_source
head -c 1M /dev/urandom >"$DATA/shard"
up --source "btrfs:$DATA" --workers 1 --catalogs 1 --stores 1
must view job 0
must cmp "$W/job/shard" "$DATA/shard"
must lab kill catalog-0
on_exit 'lab start catalog-0'
control || { lab kill worker-0 && must lab start worker-0; }
for _ in 1 2; do
	background /usr/bin/python3 -c 'import os, sys; os.lseek(os.open(sys.argv[1], os.O_RDONLY), 0, os.SEEK_DATA)' "$W/job/shard"
	second=$!
	sleep 3
done
kill -9 $second 2>/dev/null
within 15 gone $second || bug "15 s after SIGKILL, the second sleeps in $(cat /proc/$second/wchan)"
held "the second process ended"
