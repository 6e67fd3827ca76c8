#!/bin/bash
# K43. A pin is evacuated and ended, and its blocks are freed. After a power cut the stores have its labels again, and status
# says that evacuated data is lost, and to restart those jobs. Breaks OPS1, PIN17. In the control the stores stop cleanly.
# shellcheck disable=SC2119,SC2317
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/faults.bash"
btrfs_source 300M
for i in $(seq 20); do head -c 1M /dev/urandom >"$DATA/f$i"; done
up --source "btrfs:$DATA" --catalogs 1 --stores 2 --workers 1 --rtt 2ms --hold-budget 1MB --store-capacity 200MB
own_disk store-0 300M
own_disk store-1 300M
must on worker-0 pin job >/dev/null
rm "$DATA"/f*
must snap >/dev/null
must within 60 released 1
# A plain restart, which writes out the index.
for who in store-0 store-1; do must stop $who && must lab start $who; done
must on worker-0 unpin job >/dev/null
freed() { [ "$(report .stores.used_bytes)" -lt 5000000 ]; }
must within 60 freed
must sync -f "$LAB/data/store-0" "$LAB/data/store-1"

control && must stop store-0 && must stop store-1
lab kill catalog-0
power_cut store-0 store-1
start_by_hand store-0 node
start_by_hand store-1 node
must lab start catalog-0
alarmed() { said=$(problems) && [[ $said == *"are lost"* ]]; }
! within 20 alarmed || bug "no pin lives and nothing is lost, but status says: $said"
held "status reported no loss"
