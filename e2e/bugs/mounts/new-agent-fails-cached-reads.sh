#!/bin/bash
# Under --read-timeout a job has read part of a file, and the kernel still has it. The agent restarts, and no store answers.
# Reading that part again gives EIO. In the control the agent runs on. Breaks MOUNT13 and MOUNT17.
. "$(dirname "$0")/../lib.sh"
btrfs_source
head -c 16M /dev/urandom >"$DATA/shard"
up --source "btrfs:$DATA" --workers 1 --catalogs 1 --stores 1
must view job 0 --read-timeout 2s
part() { timeout -s KILL 20 dd if="$W/job/shard" of=/dev/null bs=1M count=2 status=none; }
must within 60 part
lab kill store-0
control || { lab kill worker-0 && must lab start worker-0; }
part && held "the cached part was read again"
timeout -s KILL 20 dd if="$W/job/shard" of=/dev/null bs=4k count=512 status=none || broken "the kernel has dropped the pages"
bug "reads of 1 MiB fail, though the kernel has their pages and reads of 4 KiB get them"
