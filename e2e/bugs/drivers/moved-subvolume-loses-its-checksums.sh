#!/bin/bash
# btrfs. A file has checksums, since deduplication can change its ctime. The subvolume is renamed, so new holds go to another directory,
# into which the checksums can't be linked. They are never made again, and after deduplication a pinned job gets EIO.
# Breaks BTRFS7 and PIN1. In the control the subvolume keeps its name.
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
lab kill source
if ! control; then
	must mv "$DATA" "$FS/renamed"
	must sed -i "s|$DATA'|$FS/renamed'|" "$LAB/source.toml"
	DATA=$FS/renamed
fi
must lab start source
must snap >/dev/null
must snap >/dev/null
must view job 0 --pin job

held_images=("$FS/.farsnap-${DATA##*/}"/farsnap-v1-*/image)
for image in "$DATA/image" "${held_images[-1]}"; do
	must xfs_io -r -c "dedupe $DATA/backup 0 0 $(stat -c %s "$image")" "$image" >/dev/null # FIDEDUPERANGE
	cmp "$image" "$DATA/backup" || broken "the bytes have changed"
done
reads "$W/job/image" "$DATA/backup" || bug "the held file has the same bytes: $WHY"
held "the job read the deduplicated file"
