#!/bin/bash
# With the link cut, a job's first read of a sparse file starts in a hole and ends in cold data, within one block. It waits past
# --read-timeout, for as long as the outage. In the control the file has no hole. Breaks MOUNT7.
. "$(dirname "$0")/../lib.sh"
btrfs_source
! control || head -c 4256K /dev/urandom >"$DATA/image"
head -c 100K /dev/urandom | dd of="$DATA/image" bs=4K seek=1064 status=none
up --source "btrfs:$DATA" --workers 1 --catalogs 1 --stores 1
must view job 0 --read-timeout 2s
must lab link cut
timeout -s KILL 20 dd if="$W/job/image" of="$W/part" bs=256K skip=16 count=1 status=none
case $? in
1 | 135) held "the read failed, or its reader got SIGBUS" ;;
137) bug "with a timeout of 2 s, the read still waited after 20 s" ;;
*) bug "dd copied $(stat -c %s "$W/part") bytes, and didn't fail" ;;
esac
