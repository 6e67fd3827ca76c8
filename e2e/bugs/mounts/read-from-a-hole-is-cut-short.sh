#!/bin/bash
# A sparse file is lost with a broken hold. Under --read-timeout, a read that starts in a hole and ends in data, within one block,
# returns the hole and no error. In the control the file has no hole. Breaks B4.
. "$(dirname "$0")/../lib.sh"
btrfs_source
! control || head -c 4256K /dev/urandom >"$DATA/image"
head -c 100K /dev/urandom | dd of="$DATA/image" bs=4K seek=1064 status=none
up --source "btrfs:$DATA" --workers 1 --catalogs 1 --stores 1
must view job 0 --read-timeout 1h
rm "$DATA/image"
must snap >/dev/null
must on source holds break 1 >/dev/null
timeout -s KILL 120 dd if="$W/job/image" of="$W/part" bs=256K skip=16 count=1 status=none
case $? in
0) bug "dd copied $(stat -c %s "$W/part") of 262144 bytes, and exited with 0" ;;
1 | 135) held "the read failed, or its reader got SIGBUS" ;;
*) broken "the read didn't end" ;;
esac
