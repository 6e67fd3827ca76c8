#!/bin/bash
# A job has read a file, and the kernel has kept only its first page. With the store down, a read of all of it waits past --read-timeout,
# since an error would cut it short. In the control the kernel has kept nothing. Breaks MOUNT7.
. "$(dirname "$0")/../lib.sh"
btrfs_source
head -c 200K /dev/urandom >"$DATA/file"
up --source "btrfs:$DATA" --workers 1 --catalogs 1 --stores 1
must view job 0 --read-timeout 2s
must on worker-0 warm file >/dev/null
within 60 cmp -s "$W/job/file" "$DATA/file" || broken "the file can't be read"
must dd if="$W/job/file" iflag=nocache bs=4k skip="$(control && echo 0 || echo 1)" count=0 status=none
lab kill store-0
# This empties the agent's cache.
lab kill worker-0
must lab start worker-0
timeout -s KILL 20 dd if="$W/job/file" of="$W/part" bs=200K count=1 status=none
case $? in
1 | 135) held "the read failed, or its reader got SIGBUS" ;;
137) bug "with a timeout of 2 s, the read still waited after 20 s" ;;
*) bug "dd copied $(stat -c %s "$W/part") bytes, and didn't fail" ;;
esac
