#!/bin/bash
# One block of a file is hydrated, and the rest is lost with a broken hold. Without a read timeout, one read of 4 MiB returns that block
# and no error, so dd copies part of its range and exits with 0. The control has a timeout. Breaks B4.
. "$(dirname "$0")/../lib.sh"
btrfs_source
head -c 16M /dev/urandom >"$DATA/shard"
up --source "btrfs:$DATA" --workers 1 --catalogs 1 --stores 1
must view job 0 --read-timeout "$(control && echo 1h || echo 0s)"
must dd if="$W/job/shard" of=/dev/null bs=4k skip=2048 count=1 status=none
rm "$DATA/shard"
must snap >/dev/null
must on source holds break 1 >/dev/null
timeout 120 dd if="$W/job/shard" of="$W/part" bs=4M skip=2 count=1 status=none && status=0 || status=$?
size=$(stat -c %s "$W/part") && { [ $status -le 1 ] || [ $status = 135 ]; } || broken "dd exited with $status"
[ $status != 0 ] || [ "$size" = 4194304 ] || bug "dd copied $size of 4194304 bytes, and exited with 0"
held "dd exited with $status, after $size bytes"
