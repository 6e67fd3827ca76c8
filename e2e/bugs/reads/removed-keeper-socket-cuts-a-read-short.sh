#!/bin/bash
# Mounts and open files outlive the agent's restart, and no read returns a part of its bytes (JOB9, B3). Here keeper.sock was removed, as by a cleaner of old files.
# The next agent ends the mount, though its keeper lives. A job's dd then copies only the cached part of a file, and exits with 0. The control removes nothing.
. "$(dirname "$0")/../lib.sh"
btrfs_source 300M
head -c 16M /dev/urandom >"$DATA/shard"
up --source "btrfs:$DATA" --workers 1 --catalogs 1 --stores 1 --rtt 2ms
must view job 0
exec 7<"$W/job/shard"
must dd bs=4k count=1 status=none of=/dev/null <&7
control || must rm "$LAB/data/worker-0/keeper.sock"
sleep 3
lab kill worker-0
must lab start worker-0
sleep 1
timeout 30 dd bs=4M count=1 status=none of="$W/copy" <&7 2>"$W/said" || bug "the restart ended the mount: $(cat "$W/said")"
[ "$(stat -c %s "$W/copy")" = 4194304 ] || bug "after the restart, dd copied $(stat -c %s "$W/copy") of 4194304 bytes, and exited with 0"
held "the read was whole"
