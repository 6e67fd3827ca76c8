#!/bin/bash
# Four stores of seven die. A job with a new pin name waits for them, but is told that the catalog nodes, which are all
# well, are busy or lack a majority. The control loses three.
# Cause: WhyWaiting in internal/worker/agent/client.go has no case for stores, and its default blames the catalog nodes.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/health.bash"
btrfs_source 300M
up --source "btrfs:$DATA" --stores 7 --workers 1 --store-capacity 100MB --rtt 5ms
must within 60 is worker-0 '[.nodes[] | select(.state == "serving")] | length == 7'
sleep 5
each kill store-{4,5,6}
control || each kill store-3
LIMIT=30 on worker-0 run --pin job --at "$W/at" -- true 2>"$W/said" && held "the job started"
! control || broken "the job didn't start: $(tail -n 1 "$W/said")"
must is catalog-0 '[.nodes[] | select(.state == "leader" or .state == "follower")] | length == 3'
! grep -qiw 'stores\?' "$W/said" || held "the job was told: $(grep -iw -m1 'stores\?' "$W/said")"
! grep -qi catalog "$W/said" || bug "the job was told only: $(grep -i -m1 catalog "$W/said")"
held "the job waited, and nothing was falsely blamed"
