#!/bin/bash
# One block of a file is hydrated, and the link is cut. A read of 4 MiB waits for the rest, and the view is unmounted. The read returns
# that block and no error, so dd copies part of its range and exits with 0. The control has a timeout. Breaks B4 and MOUNT5.
. "$(dirname "$0")/../lib.sh"
btrfs_source
head -c 16M /dev/urandom >"$DATA/shard"
up --source "btrfs:$DATA" --workers 1 --catalogs 1 --stores 1
must view job 0 --read-timeout "$(control && echo 1h || echo 0s)"
must dd if="$W/job/shard" of=/dev/null bs=4k skip=2048 count=1 status=none
must lab link cut
background dd if="$W/job/shard" of="$W/part" bs=4M skip=2 count=1 status=none
reader=$!
within 30 test -e "$W/part" && sleep 3 && ! gone $reader || broken "dd doesn't wait"
must on worker-0 unmount "$W/job" >/dev/null
within 30 gone $reader || bug "dd still waits 30 s after the unmount"
wait $reader && bug "dd copied $(stat -c %s "$W/part") of 4194304 bytes, and exited with 0"
held "the read failed"
