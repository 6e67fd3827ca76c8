#!/bin/bash
# A full store evicts no only copy for a second one. Here a retirement has left two full stores, which have all of a data set, and
# part of it only once. A second job reads it, and nothing else. The stores make second copies of what it reads, and evict only
# copies for them. In the control the first job's pin reads it again. Breaks STORE7, READ11.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 1G
fill "$DATA/a" 60 1M
fill "$DATA/b" 65 1M
sums "$DATA/a" >"$W/sums"
up --source "btrfs:$DATA" --catalogs 1 --stores 3 --store-capacity 100MiB --workers 3 --neighbours=false --rtt 2ms
must view first 0 --pin first
must cat "$W"/first/{a,b}/* >/dev/null
must settle
must on catalog-0 retire store-2 >/dev/null 2>&1
must settle
[ "$(cold_kb /)" = 0 ] || broken "the data doesn't fit"

control && pin=first || pin=second
must view second 1 --pin $pin
must cat "$W"/second/b/* >/dev/null
must settle
cold=$(cold_kb /) || broken "estimate"
[ "$cold" != 0 ] || held "nothing was evicted"
must view third 2 --pin first
must lab link cut
bug "a job read only hydrated files, and $cold KiB is now on no store. Without the source, $(good_at_once "$W/third/a" "$W/sums" 10) of 60 other files read"
