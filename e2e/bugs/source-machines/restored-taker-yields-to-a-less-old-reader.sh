#!/bin/bash
# After a restore of both sites the taker waits for each reader (PIN1, docs/machines.md). One reader's backup is a snapshot newer than the taker's.
# It gets the reign at once, and doesn't wait for the other, which has kept its disk and the pin's tree. In the control all backups are of one time.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../recovery/common.bash"
. "$(dirname "$0")/../source/common.bash"
. "$(dirname "$0")/late.bash"
next() { fill "$DATA/file" && publish "100$1" && must snap >/dev/null && must within 30 all_have "$1"; }
copies_source
fill "$DATA/file" && publish 1001
small_up --source "directory:$COPIES/*" --readers 2
with_hold_commands "$COPIES/1001"
must within 30 all_have 1
each pause source
must cp -a "$LAB/data/catalog-copy" "$W/backup-catalog-copy"
back_up source catalog-0
! control || back_up reader-0
next 2
control || back_up reader-0
next 3
must view job 0 --pin job
next 4

each kill reader-1
restore source reader-0 catalog-0
must rm -r "${LAB:?}/data/catalog-copy" && must cp -a "$W/backup-catalog-copy" "$LAB/data/catalog-copy"
each start reader-0 && each start source catalog-0 && go_on_or_wait && each start reader-1
LIMIT=90 job 0 -- cmp "$W/at/file" "$W/truth/1004/file" 2>/dev/null || broken "no job reads the newest copy"
reads "$W/job/file" "$W/truth/1003/file" 60 || bug "nobody waited for the reader with the pin's tree, and its read gave: $WHY"
held "the pin reads"
