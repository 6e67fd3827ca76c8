#!/bin/bash
# btrfs. A database file has 100,000 extents and no zeros, and one page of it changes. For each such snapshot the source reads a page
# of every 256 extents from the disk, one at a time, so the diff's cost follows the file and not the change. d25255d reads none.
# Breaks drivers.md's "Time in proportion to the change". In the control another file changes.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source-answers/common.bash"
btrfs_source
python3 - "$DATA/db" <<'P' || broken "can't write the file"
import os, sys
f, page = os.open(sys.argv[1], os.O_CREAT | os.O_WRONLY), os.urandom(4096)
for first in 0, 1:
    for i in range(first, 100000, 2):
        os.pwrite(f, page, i * 4096)
    os.fsync(f)
P
small_up --source "btrfs:$DATA"
changed=$DATA/db
! control || changed=$DATA/other
reads() { awk '{ print $1 }' "/sys/block/$(basename "$(findmnt -no SOURCE "$FS")")/stat"; }
least=
for n in 1 2 3; do # The least of three, since the kernel may drop cached metadata.
	must dd if=/dev/urandom of="$changed" bs=4k seek="$n" count=1 conv=notrunc,fsync status=none
	before=$(reads)
	must try_snap 90
	took=$(($(reads) - before))
	[ "${least:-$took}" -lt "$took" ] || least=$took
done
[ "$least" -lt 200 ] || bug "each snapshot of a change of 4 KiB took $least reads of the disk or more"
held "a snapshot took $least reads of the disk"
