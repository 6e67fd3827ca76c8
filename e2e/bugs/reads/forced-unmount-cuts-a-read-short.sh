#!/bin/bash
# No read returns a part of its bytes (B3, READ2). In an outage, one dd waits for the rest of a partly cached file in a `mount`. Root uses `umount -f`,
# and another dd then reads that file. Both copy only the cached part, and exit with 0. In the control root uses `farsnap unmount`.
#   BY=deaths   the agent and its keeper are killed instead
. "$(dirname "$0")/../lib.sh"
btrfs_source 300M
head -c 32M /dev/urandom >"$DATA/shard"
up --source "btrfs:$DATA" --workers 1 --catalogs 1 --stores 1 --rtt 2ms
must view job 0
exec 7<"$W/job/shard" 8<"$W/job/shard"
must dd if="$W/job/shard" bs=4k count=1 status=none of=/dev/null
must lab link cut >/dev/null
copy() { timeout -s KILL 100 dd bs=32M count=1 status=none of="$W/$1" 2>/dev/null; }
timeout -s KILL 100 sh -c 'echo $$ >"$0.pid"; exec dd bs=32M count=1 status=none of="$0"' "$W/waiting" <&7 2>/dev/null &
waiting=$!
must within 30 test -s "$W/waiting.pid"
must within 30 grep -q fuse_file_read_iter "/proc/$(cat "$W/waiting.pid")/stack"
if control; then
	must on worker-0 unmount "$W/job" >/dev/null
elif [ "${BY:-}" = deaths ]; then
	keeper=$(pgrep -P "$(pid worker-0)" -f '^farsnap-keeper') || broken "no keeper"
	kill -STOP "$(pid worker-0)" && kill -9 "$keeper" && lab kill worker-0 || broken "they didn't die"
else
	umount -f "$W/job" 2>/dev/null # It ends the connection, and then finds the mount busy.
fi
short=()
wait $waiting && short+=("the waiting dd copied $(stat -c %s "$W/waiting")")
copy later <&8 && short+=("the later dd copied $(stat -c %s "$W/later")")
exec 7<&- 8<&-
[ ${#short[@]} = 0 ] || bug "of $((32 << 20)) bytes, with status 0: $(printf '%s; ' "${short[@]}")"
held "both reads failed"
