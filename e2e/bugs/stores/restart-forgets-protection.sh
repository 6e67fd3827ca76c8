#!/bin/bash
# Two jobs read a 10 MiB file, which stores.md says protects it. The stores are killed and started, and a third job's pass
# over more than they hold then evicts all of it. A clean stop loses nothing. The control's stores aren't restarted.
# Cause: Disk.Note in internal/store/disk/blocks.go marks a block as shared only in the index, which has no log and is saved at a clean stop.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/health.bash"
btrfs_source 1G
head -c 10M /dev/urandom >"$DATA/hot"
head -c 200M /dev/urandom >"$DATA/bulk"
up --source "btrfs:$DATA" --workers 3 --stores 4 --store-capacity 64MiB
job() { must on "worker-$1" run --at "$W/at" -- cmp "$W/at/$2" "$DATA/$2"; }
job 0 hot
job 1 hot
sleep 10 # A store may save the mark lazily.
if ! control; then
	each kill store-{0..3}
	each start store-{0..3}
fi
must within 60 sound
[ "$(missing hot)" = 0 ] || broken "the file was cold before the pass"
job 2 bulk
cold=$(missing hot) || broken estimate
[ "$cold" -le $((1 << 20)) ] || bug "one job's pass evicted $cold of the 10485760 bytes that two jobs had read"
held "$cold bytes of the shared file went cold"
