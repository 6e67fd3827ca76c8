#!/bin/bash
# A full store drops its oldest contents. Here ten jobs have each read 4% of a store's room, and have ended. A `warm` of 80% of it
# then evicts its own files and spares theirs, so it fails. In the control `evict` has dropped theirs.
#   RESTART=1   the store restarts before the warm
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 1G
for i in $(seq 10); do fill "$DATA/job$i" 4 1M; done
fill "$DATA/data" 80 1M
up --source "btrfs:$DATA" --catalogs 1 --stores 1 --workers 1 --store-capacity 100MiB --rtt 2ms
for i in $(seq 10); do must on worker-0 run --at "$W/at" -- sh -c "cat $W/at/job$i/* >/dev/null"; done
[ -z "${RESTART:-}" ] || { must stop store-0 && must lab start store-0 && must settle; }
! control || must on worker-0 evict 'job*' >/dev/null

on worker-0 warm data >"$W/said" 2>&1 && held "the files are warm"
cold=$(cold_kb data) && [ "$cold" -gt 0 ] && [ "$cold" -lt 40000 ] || broken "$(tail -n 1 "$W/said")"
bug "warm failed with $cold KiB cold, while the ended jobs have lost $(cold_kb 'job*')"
