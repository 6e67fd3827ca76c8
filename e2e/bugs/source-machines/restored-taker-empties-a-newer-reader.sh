#!/bin/bash
# A live pin reads while its snapshot is held and some machine has its tree (PIN1). The taker, source.catalog_copy and the catalog node are restored from before a pin.
# A reader has kept its disk, but drops the trees that the taker lacks, and the pin ends. In the control the operator first hands over to that reader.
#   LATE=1   the reader starts only after the taker has answered the destination, or has said for 20 s that it waits
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../recovery/common.bash"
. "$(dirname "$0")/../source/common.bash"
. "$(dirname "$0")/late.bash"
copies_source
fill "$DATA/file" && publish 1001
small_up --source "directory:$COPIES/*" --readers 1
with_hold_commands "$COPIES/1001"
must within 30 all_have 1
each pause source reader-0 catalog-0
sleep 0.3
for what in source catalog-0 catalog-copy; do must cp -a "$LAB/data/$what" "$W/backup-$what"; done
each resume source reader-0 catalog-0
fill "$DATA/file" && publish 1002 && must snap >/dev/null
must view job 0 --pin job
fill "$DATA/file" && publish 1003 && must snap >/dev/null
must within 30 all_have 3

each kill reader-0
restore source catalog-0
must rm -r "${LAB:?}/data/catalog-copy" && must cp -a "$W/backup-catalog-copy" "$LAB/data/catalog-copy"
if control; then
	each start reader-0 && must on reader-0 handover >/dev/null && each start source catalog-0
elif [ -n "${LATE:-}" ]; then
	each start source catalog-0 && go_on_or_wait && each start reader-0
else
	each start reader-0 && each start source catalog-0
fi
LIMIT=90 job 0 -- cmp "$W/at/file" "$W/truth/1003/file" 2>/dev/null || broken "no job reads the newest copy"
reads "$W/job/file" "$W/truth/1002/file" 60 || bug "the reader had the pin's tree, and its read gave: $WHY"
held "the pin reads"
