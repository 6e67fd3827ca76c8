#!/bin/bash
# Hydrated contents survive a restart, and a full store evicts nothing for a second copy. Here the stores are full, a rule of
# `keep` exists, and the link is down. One store reboots, which takes 25 s. The others copy its kept files, and evict
# hydrated files for them, both copies of many. The control has the same files warmed, without a rule. Breaks B5, STORE7.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../stores/common.bash"
btrfs_source 1G
fill "$DATA/env" 96 1M
fill "$DATA/data" 170 1M
sums "$DATA/data" >"$W/sums"
up --source "btrfs:$DATA" --catalogs 1 --stores 3 --store-capacity 200MiB --rtt 2ms
if control; then must on worker-0 warm env; else must on worker-0 keep --wait env; fi >/dev/null 2>&1
must view first 0
must cat "$W"/first/data/* >/dev/null
must settle
must view job 1
[ "$(cold_kb data)" = 0 ] || broken "the data doesn't fit"

must lab link cut
sleep 8
must stop store-2
sleep 25
must lab start store-2
must settle
cold=$(cold_kb data)
n=$(good_at_once "$W/job/data" "$W/sums" 40)
[ "$n" = 170 ] || bug "after one store's reboot in an outage, $n of 170 hydrated files read; $cold KiB of them is on no store"
held "all 170 hydrated files read; $cold KiB is cold"
