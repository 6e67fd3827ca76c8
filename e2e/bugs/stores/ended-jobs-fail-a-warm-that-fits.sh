#!/bin/bash
# A full store drops its oldest contents. Here nine jobs have each read a tenth of the stores' room, and have ended. A `warm` of
# 65% of it then evicts its own files and spares theirs, so it fails, also when it is repeated. In the control one job has
# read the same files.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 1G
for i in $(seq 9); do fill "$DATA/job$i" 10 1M; done
fill "$DATA/data" 65 1M
up --source "btrfs:$DATA" --catalogs 1 --stores 2 --store-capacity 100MiB --rtt 2ms
job() { must on worker-0 run --at "$W/at" -- sh -c "cat $W/at/job$1/* >/dev/null"; }
if control; then job '*'; else for i in $(seq 9); do job "$i"; done; fi

on worker-0 warm data >"$W/said" 2>&1 && held "the files are warm"
first=$(cold_kb data)
on worker-0 warm data >/dev/null 2>&1
bug "warm failed with $first KiB cold, and $(cold_kb data) KiB after a second run: $(tail -n 1 "$W/said")"
