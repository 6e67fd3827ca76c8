#!/bin/bash
# A read returns all of its bytes or fails (B3, READ1). A mount's record in agent.dir is damaged, so the agent doesn't restart until that is removed, as it advises.
# A job's dd then copies only the cached part of a file, and exits with 0, though the keeper never died. The control damages nothing.
. "$(dirname "$0")/../lib.sh"
btrfs_source 300M
head -c 16M /dev/urandom >"$DATA/shard"
up --source "btrfs:$DATA" --workers 1 --catalogs 1 --stores 1 --rtt 2ms
must view job 0
exec 7<"$W/job/shard"
must dd bs=4k count=1 status=none of=/dev/null <&7
sleep 1
lab kill worker-0
records=("$LAB"/data/worker-0/views/*.json)
control || must truncate -s 100 "${records[0]}"
lab start worker-0 2>/dev/null || { must rm "${records[0]}" && must lab start worker-0; }
sleep 2
timeout 30 dd bs=4M count=1 status=none of="$W/copy" <&7 2>"$W/said" || { ! control && held "the read failed: $(cat "$W/said")"; } || broken "$(cat "$W/said")"
[ "$(stat -c %s "$W/copy")" = 4194304 ] || bug "after the restart, dd copied $(stat -c %s "$W/copy") of 4194304 bytes, and exited with 0"
held "the read was whole"
