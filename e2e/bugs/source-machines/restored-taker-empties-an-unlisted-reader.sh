#!/bin/bash
# A live pin reads while its snapshot is held and some machine has its tree (PIN1). source.catalog_copy and the catalog node are restored from before a pin, and the taker has a new disk.
# The reader starts first. The taker knows of no reader, so it doesn't hand over, and the pin ends. In the control the operator hands over first.
#   JOINED=1   the taker is restored too, from before the reader joined
#   LATE=1     the reader starts long after the taker
#   READERS=2  another reader has a new disk, and starts first
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../recovery/common.bash"
. "$(dirname "$0")/../source/common.bash"
. "$(dirname "$0")/late.bash"
copies_source
fill "$DATA/file" && publish 1001
small_up --source "directory:$COPIES/*" --readers "${READERS:-1}"
with_hold_commands "$COPIES/1001"
must within 30 all_have 1
if [ -n "${JOINED:-}" ]; then
	each wipe reader-0
	must within 30 on source machines remove "$(sed -n 's/^ *advertise = .\(.*\).$/\1/p' "$LAB/reader-0.toml")" >/dev/null 2>&1
fi
each pause source catalog-0
sleep 0.3
for what in source catalog-0 catalog-copy; do must cp -a "$LAB/data/$what" "$W/backup-$what"; done
each resume source catalog-0
[ -z "${JOINED:-}" ] || each start reader-0
fill "$DATA/file" && publish 1002 && must snap >/dev/null
must view job 0 --pin job
fill "$DATA/file" && publish 1003 && must snap >/dev/null
must within 30 all_have 3

each kill reader-0
restore source catalog-0
[ -n "${JOINED:-}" ] || each wipe source
must rm -r "${LAB:?}/data/catalog-copy" && must cp -a "$W/backup-catalog-copy" "$LAB/data/catalog-copy"
[ -z "${READERS:-}" ] || { each wipe reader-1 && each start reader-1; }
if [ -n "${LATE:-}" ] && ! control; then
	each start source catalog-0 && go_on_or_wait && each start reader-0
else
	each start reader-0
	! control || must on reader-0 handover >/dev/null
	each start source catalog-0
fi
LIMIT=90 job 0 -- cmp "$W/at/file" "$W/truth/1003/file" 2>/dev/null || broken "no job reads the newest copy"
reads "$W/job/file" "$W/truth/1002/file" 60 || bug "the reader had the pin's tree, and its read gave: $WHY"
held "the pin reads"
