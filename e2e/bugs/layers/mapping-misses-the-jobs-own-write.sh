#!/bin/bash
# A job with --writable works as it would at the source, but for the limits that writable.md lists. Here it maps one of the snapshot's
# files for reading, as numpy's mmap_mode="r" does, and then writes and syncs a part of that file. The mapping keeps the old bytes for good.
# The control touches the file first, so that the layer has it already.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/users.bash"
btrfs_source
head -c 1M /dev/zero | tr '\0' o >"$DATA/labels"
chown -R $ADA:$ADA "$DATA"
site
cat >"$W/work.py" <<'END'
import mmap, os, sys
if sys.argv[2]:
    os.utime(sys.argv[1])
with open(sys.argv[1], "rb") as f:
    mapped = mmap.mmap(f.fileno(), 0, mmap.MAP_SHARED, mmap.PROT_READ)
try:
    with open(sys.argv[1], "r+b", 0) as f:
        os.pwrite(f.fileno(), b"new", 500000)
        os.fsync(f.fileno())
except OSError:
    sys.exit(print("refused"))
print(mapped[500000:500003].decode())
END
got=$(job --writable --writable-size 64MiB -- /usr/bin/python3 "$W/work.py" "$W/at/labels" "${CONTROL:-}") || broken "the job failed"
want=$(as_ada /usr/bin/python3 "$W/work.py" "$DATA/labels" "") && [ "$want" = new ] || broken "the source gave $want"
[ "$got" = new ] || [ "$got" = refused ] || bug "after the job had written and synced \"new\", its mapping showed \"$got\"; at the source it shows \"$want\""
held "the job got: $got"
