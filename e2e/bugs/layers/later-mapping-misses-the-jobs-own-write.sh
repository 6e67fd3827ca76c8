#!/bin/bash
# A job with --writable works as it would at the source. Here it opens one of the snapshot's files for reading, writes the file, and then maps
# the first descriptor. It must get the new bytes, or fail. The control touches the file first.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
printf old >"$DATA/labels" && chown $ADA "$DATA/labels"
site
cat >"$W/work.py" <<'END'
import mmap
reader = open("labels", "rb")
with open("labels", "r+b", 0) as f:
    f.write(b"new")
print(mmap.mmap(reader.fileno(), 0, prot=mmap.PROT_READ)[:].decode())
END
got=$(job "$(control && echo 'touch labels;') python3 $W/work.py" 2>"$W/said") || {
	! control && grep -q "would give old bytes" "$W/said" || broken "the job failed: $(cat "$W/said")"
	held "the job failed, and was told why"
}
[ "$got" = new ] || bug "after the job had written \"new\", its mapping showed \"$got\""
held "the mapping showed the write"
