#!/bin/bash
# A job opens one of the snapshot's files for reading, runs chmod on it, writes it, and then maps the first descriptor privately.
# It must get the new bytes, or fail. The control leaves the chmod out.
# Cause: the view hears only of the copy-up, and after one that writes nothing it fails only shared mappings (fusefs/copies.go).
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
printf old >"$DATA/labels" && chown $ADA "$DATA/labels"
site
got=$(job "exec 5<labels; $(control || echo 'chmod u+w labels;') printf new 1<>labels
	python3 -c 'import mmap; print(mmap.mmap(5, 0, mmap.MAP_PRIVATE, mmap.PROT_READ)[:].decode())'" 2>"$W/said") || {
	grep -q "would give old bytes" "$W/said" || broken "the job failed: $(cat "$W/said")"
	held "the job failed, and was told why"
}
[ "$got" = new ] || bug "after the job had written \"new\", its mapping showed \"$got\""
held "the mapping showed the write"
