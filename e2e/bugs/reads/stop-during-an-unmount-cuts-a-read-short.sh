#!/bin/bash
# A read returns all of its bytes or fails (B3, READ1, READ2). Root takes a busy mount away with `umount -l`, and stops the healthy agent while that
# still drops the mount's pages: 40 mappings of 1 GiB stand for a real worker's cache. A job's read of 4 MiB then returns only the cached part, and dd exits with 0.
# The control has only `agent --stop`.
. "$(dirname "$0")/../lib.sh"
btrfs_source 300M
must truncate -s 1G "$DATA/dataset"
head -c 16M /dev/urandom >"$DATA/shard"
up --source "btrfs:$DATA" --workers 1 --catalogs 1 --stores 1 --rtt 5ms
must view job 0
cat >"$W/loader.py" <<'PY'
import mmap, sys, time
f = open(sys.argv[1], "rb")
mappings = [mmap.mmap(f.fileno(), 0, mmap.MAP_SHARED | mmap.MAP_POPULATE, mmap.PROT_READ) for _ in range(40)]
print("ready", flush=True)
time.sleep(600)
PY
background python3 "$W/loader.py" "$W/job/dataset" >"$W/ready"
disown
must within 120 test -s "$W/ready"
cat >"$W/reader.sh" <<'SH'
cd "$1" && exec <job/shard || exit 9
dd bs=4k count=1 status=none of=/dev/null && touch begun
until [ -e go ]; do sleep 0.1; done
exec dd bs=4M count=1 of=part status=none
SH
background sh "$W/reader.sh" "$W" 2>"$W/said"
reader=$!
must within 30 test -e "$W/begun"
control || must umount -l "$W/job"
sleep 0.3
must on worker-0 agent --stop
sleep 5
touch "$W/go"
wait $reader && status=0 || status=$?
size=$(stat -c %s "$W/part") || broken "dd didn't run"
[ $status != 0 ] || [ "$size" = 4194304 ] || bug "after the agent's stop, dd copied $size of 4194304 bytes, and exited with 0"
held "dd exited with $status, after $size bytes: $(cat "$W/said")"
