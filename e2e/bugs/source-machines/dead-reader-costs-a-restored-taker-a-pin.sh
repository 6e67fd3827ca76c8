#!/bin/bash
# A live pin reads while its snapshot is held (PIN1). The taker and source.catalog_copy are restored from before a pin, whose snapshot the site has renamed. The destination is whole.
# One reader is up, and has the last record of that hold. Another is down, so the taker doesn't hand over, and the record is dropped. In the control both are up.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../recovery/common.bash"
. "$(dirname "$0")/../source/common.bash"
next() { fill "$DATA/file" && publish "100$1" && must snap >/dev/null && must within 30 all_have "$1"; }
copies_source
fill "$DATA/file" && publish 1001
small_up --source "directory:$COPIES/*" --readers 2
with_hold_commands "$COPIES/1001"
must within 30 all_have 1
each pause source
must cp -a "$LAB/data/catalog-copy" "$W/backup-catalog-copy"
back_up source
next 2
must view job 0 --pin job
must mv "$COPIES/1002" "$COPIES/0002"
next 3

control || each kill reader-1
restore source
must rm -r "${LAB:?}/data/catalog-copy" && must cp -a "$W/backup-catalog-copy" "$LAB/data/catalog-copy"
fill "$DATA/file" && publish 1004
each start source
must within 90 head_is 4
must within 60 eval '! site_holds "$COPIES/1003"'
sleep 5 # The readers follow.
reads "$W/job/file" "$W/truth/1002/file" 40 || bug "the job's snapshot is whole, and its read gave: $WHY"
held "the pin reads"
