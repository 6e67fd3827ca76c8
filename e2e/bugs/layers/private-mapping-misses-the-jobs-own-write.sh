#!/bin/bash
# A job with --writable works as it would at the source. Here it makes a private, read-only mapping of one of the snapshot's files,
# and then writes that file. On Linux the mapping shows the write, but in the job it keeps the old bytes. The control touches the file first.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
printf old >"$DATA/labels" && chown $ADA "$DATA/labels"
site
cat >"$W/work.py" <<'END'
import mmap, sys
with open(sys.argv[1], "rb") as f:
    mapped = mmap.mmap(f.fileno(), 0, mmap.MAP_PRIVATE, mmap.PROT_READ)
with open(sys.argv[1], "r+b", 0) as f:
    f.write(b"new")
print(mapped[:].decode())
END
got=$(job "$(control && echo 'touch labels;') python3 $W/work.py labels") || held "the write was refused"
[ "$(python3 "$W/work.py" "$DATA/labels")" = new ] || broken "the source's mapping missed the write too"
[ "$got" = new ] || bug "after the job had written \"new\", its mapping showed \"$got\""
held "the mapping showed the write"
