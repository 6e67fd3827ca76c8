#!/bin/bash
# A large file with 200 bytes in each of its 2,000 blocks is evacuated. The stores keep many of those blocks uncompressed, so
# they fill the share for evacuated data. In the control the same bytes lie together, and the rest of the file is a hole.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 1G
stride=262144
if control; then stride=4096; fi
must python3 - "$DATA/sparse" $stride <<'END'
import os, sys
with open(sys.argv[1], 'wb') as file:
    for k in range(2000):
        file.seek(k * int(sys.argv[2]))
        file.write(os.urandom(200))
    file.truncate(2000 * 262144)
END
up --source "btrfs:$DATA" --catalogs 3 --stores 4 --rtt 2ms --hold-budget 1MB
must within 60 settled
must on worker-0 pin p >/dev/null
rm "$DATA/sparse"
must snap >/dev/null
must within 60 released 1
sleep 2
kept=$(kept_mb)
[ "$kept" -lt 40 ] || bug "the stores keep $kept MB for a file that takes 8 MB at the source"
held "the stores keep $kept MB"
