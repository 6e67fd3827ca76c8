#!/bin/bash
# Promise: a worker's disk cache costs only time, and mounts outlive their agent.
# Trigger: the cache's disk hangs during a write, and the agent is then killed and started again.
. "$(dirname "$0")/../lib.sh"

btrfs_source 512M
head -c 8M /dev/urandom >"$DATA/first"
echo second >"$DATA/second"
up --source "btrfs:$DATA" --catalogs 1 --stores 1 --workers 1 --disk-cache 64MB
lab kill worker-0
disk "$W/nvme" 128M
sed -i "s|^ *dirs = .*|dirs = ['$W/nvme']|" "$LAB/worker-0.toml"
must lab start worker-0
must view v 0
must within 60 test -e "$W/nvme/farsnap-cache/cache.json"
agent=$(pid worker-0)

stuck() { on worker-0 status | grep -q "hasn't answered"; }
if ! control; then
	on_exit "fsfreeze -u $W/nvme"
	must fsfreeze -f "$W/nvme"
fi
must timeout 60 cmp "$DATA/first" "$W/v/first"
control || must within 60 stuck

kill -9 "$agent"
within 5 gone "$agent"
rm "$LAB/run/worker-0.pid" # The lab would wait for its last thread.
within 15 lab start worker-0 2>"$W/refusal" || bug "no agent starts while the cache's disk hangs: $(tail -1 "$W/refusal")"
timeout -s KILL 30 cmp "$DATA/second" "$W/v/second" || bug "the mount waits for the cache's disk"
held "the next agent carried on with the mount"
