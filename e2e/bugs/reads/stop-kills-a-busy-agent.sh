#!/bin/bash
# A read returns all of its bytes or fails, also after `agent --stop` of a sound agent, and an unnamed pin ends with its view (B3, READ1, PIN2).
# A worker has 200 mounts, its programs have 8,000 other files open, and its agent has one core. `agent --stop` kills that after 5 s, and exits with 0.
# A job's dd then copies only the cached part of a file, and exits with 0. The pins stay. The control has two mounts.
if [ -z "${ISOLATED:-}" ]; then ISOLATED=1 exec unshare --mount bash "$0" "$@"; fi
. "$(dirname "$0")/../lib.sh"
btrfs_source 300M
head -c 16M /dev/urandom >"$DATA/shard"
up --source "btrfs:$DATA" --workers 1 --catalogs 1 --stores 1 --rtt 2ms
for i in $(seq "$(control && echo 2 || echo 200)"); do must view "m$i" 0; done
for _ in {1..8}; do
	background python3 -c 'import time; files = [open("/dev/null") for _ in range(1000)]; time.sleep(100)'
done
exec 7<"$W/m1/shard"
must dd bs=4k count=1 status=none of=/dev/null <&7
sleep 1
must taskset -acp "$(taskset -cp $$ | grep -o '[0-9]*$')" "$(pid worker-0)" >/dev/null
must on worker-0 agent --stop
pins=$(on catalog-0 pins --json | jq length)
if dd bs=4M count=1 status=none of="$W/copy" <&7 2>/dev/null && [ "$(stat -c %s "$W/copy")" != 4194304 ]; then
	bug "dd copied $(stat -c %s "$W/copy") of 4194304 bytes, and exited with 0; $pins pins are left"
fi
[ "$pins" = 0 ] || bug "$pins pins are left"
held "the read wasn't cut short, and the pins have ended"
