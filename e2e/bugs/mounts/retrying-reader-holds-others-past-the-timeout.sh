#!/bin/bash
# With the link cut, one process reads a file up to its first cold block, and tries again after each failure. Another then reads
# from that block, and waits past --read-timeout for as long as the first keeps trying. In the control the first gives up. Breaks MOUNT7.
. "$(dirname "$0")/../lib.sh"
btrfs_source
head -c 16M /dev/urandom >"$DATA/shard"
up --source "btrfs:$DATA" --workers 1 --catalogs 1 --stores 1
must view earlier 0
must dd if="$W/earlier/shard" of=/dev/null iflag=direct bs=4k skip=5 count=1 status=none
must view job 0 --read-timeout 2s
must lab link cut

cat >"$W/loader.py" <<'END'
import os, sys, time
shard = os.open(sys.argv[1], os.O_RDONLY)
for attempt in range(int(sys.argv[2])):
    if os.fork() == 0:  # A read that fails after its first page ends its process.
        for offset in range(200000 if attempt else 0, 1 << 24, 100000):
            os.pread(shard, 100000, offset)
            time.sleep(0.7)
        os._exit(0)
    if os.wait()[1]:
        print('failed', flush=True)
        time.sleep(0.01)
END
background python3 "$W/loader.py" "$W/job/shard" "$(control && echo 1 || echo 100)" >"$W/failures"
within 30 test -s "$W/failures" || broken "the first reader didn't fail"
timeout -s KILL 25 dd if="$W/job/shard" of=/dev/null bs=4k skip=64 count=1 status=none
case $? in
1) held "the second read failed" ;;
137) bug "with a timeout of 2 s, the second read still waited after 25 s, while the first failed $(wc -l <"$W/failures") times" ;;
*) broken "the block wasn't cold" ;;
esac
