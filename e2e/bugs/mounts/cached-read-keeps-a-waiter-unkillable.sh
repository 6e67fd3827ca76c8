#!/bin/bash
# Two processes share a descriptor, in a view with a read timeout. With the agent down, each reads cached bytes of a long file.
# The second can't be killed. Breaks MOUNT9. The control has no timeout.
. "$(dirname "$0")/../lib.sh"
btrfs_source
head -c 64M /dev/urandom >"$DATA/shard"
up --source "btrfs:$DATA" --workers 1 --catalogs 1 --stores 1
must view job 0 --read-timeout "$(control && echo 0s || echo 30m)"
exec 7<"$W/job/shard"
on_exit 'exec 7<&-; lab start worker-0'
must head -c 8K "$W/job/shard" >/dev/null
must lab kill worker-0
for _ in 1 2; do
	background /usr/bin/python3 -c 'import os; os.read(7, 4096)'
	second=$!
	sleep 3
done
gone $second && waited=false || waited=true
kill -9 $second 2>/dev/null
within 15 gone $second || bug "15 s after SIGKILL, the second sleeps in $(cat /proc/$second/wchan)"
# Some kernels let a signal end the wait for a file's position, so the wait itself counts.
! $waited || bug "a read of cached bytes waited for the agent"
held "the second process ended"
