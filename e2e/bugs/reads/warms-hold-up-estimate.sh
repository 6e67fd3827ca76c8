#!/bin/bash
# Only a ninth `warm` waits for a user's eight, and `estimate` fetches nothing (WARM3, WARM7). With eight long warms under way, that user's `estimate`
# waits silently for one of them to end. The control has seven.
. "$(dirname "$0")/../lib.sh"
btrfs_source 300M
head -c 64M /dev/urandom >"$DATA/large"
up --source "btrfs:$DATA" --catalogs 1 --stores 1 --workers 1 --rtt 5ms --rate 4Mbit
for _ in $(seq "$(control && echo 7 || echo 8)"); do
	FARSNAP_CONFIG=$LAB/worker-0.toml background "$FARSNAP" warm /large >/dev/null 2>&1
done
sleep 3
said=$(LIMIT=15 on worker-0 estimate /large 2>&1)
case $? in
0) held "$said" ;;
124) bug "beside eight warms, estimate had no answer in 15 s" ;;
esac
broken "$said"
