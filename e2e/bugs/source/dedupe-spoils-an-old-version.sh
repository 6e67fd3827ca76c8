#!/bin/bash
# btrfs. A hole replaces thousands of a held file's extents by deduplication, after the live file has changed. Nothing can
# then show that it was no edit, and the pinned file gives EIO. Breaks BTRFS7, PIN1.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source-holds/common.bash"
btrfs_source
python3 - "$DATA/image" <<'P' || broken "can't write the image"
import os, sys
f = os.open(sys.argv[1], os.O_CREAT | os.O_WRONLY)
os.write(f, os.urandom(65536))
for first in 0, 1:  # 8,192 extents of zeros
    for i in range(first, 8192, 2):
        os.pwrite(f, bytes(4096), 65536 + i * 4096)
    os.fsync(f)
P
must cp --reflink=never --sparse=always "$DATA/image" "$DATA/backup"
small_up --source "btrfs:$DATA"
must view job 0 --pin job
echo later >>"$DATA/image"

image=$(echo "$FS"/.farsnap-data/farsnap-v1-*/image)
control || must xfs_io -r -c "dedupe $DATA/backup 0 0 $(stat -c %s "$image")" "$image" >/dev/null # FIDEDUPERANGE
cmp "$image" "$DATA/backup" || broken "the bytes have changed"
reads "$W/job/image" "$DATA/backup" || bug "the held file has the same bytes: $WHY; status says: $(problems)"
held "the job read the deduplicated file"
