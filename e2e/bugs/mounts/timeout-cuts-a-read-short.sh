#!/bin/bash
# One block of a file is hydrated, and the link is cut. Under --read-timeout, one read of 4 MiB returns that block and no error,
# so dd copies part of its range and exits with 0. In the control none of the file is hydrated. Breaks B4 and MOUNT7.
. "$(dirname "$0")/../lib.sh"
btrfs_source
head -c 16M /dev/urandom >"$DATA/shard"
up --source "btrfs:$DATA" --workers 1 --catalogs 1 --stores 1
control || must on worker-0 run --at "$W/at" -- dd if="$W/at/shard" of=/dev/null bs=4k skip=2048 count=1 status=none
must lab link cut
on worker-0 run --at "$W/at" --read-timeout 2s -- dd if="$W/at/shard" of="$W/part" bs=4M skip=2 count=1 status=none && status=0 || status=$?
size=$(stat -c %s "$W/part") || broken "dd didn't start"
[ $status != 0 ] || [ "$size" = 4194304 ] || bug "dd copied $size of 4194304 bytes, and exited with 0"
held "dd exited with $status, after $size bytes"
