#!/bin/bash
# After a restore of both sites the taker hands over to a reader that has kept its disk (PIN1, docs/machines.md). That reader starts just after the taker's wait for it,
# and the catalog node only after the site has made more snapshots. In the control it makes none.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../recovery/common.bash"
. "$(dirname "$0")/../source/common.bash"
copies_source
fill "$DATA/file" && publish 1001
small_up --source "directory:$COPIES/*" --readers 1
with_hold_commands "$COPIES/1001"
must within 30 all_have 1
each pause source
must cp -a "$LAB/data/catalog-copy" "$W/backup-catalog-copy"
back_up source catalog-0
fill "$DATA/file" && publish 1002 && must snap >/dev/null
must view job 0 --pin job
fill "$DATA/file" && publish 1003 && must snap >/dev/null
must within 30 all_have 3

each kill reader-0
restore source catalog-0
must rm -r "${LAB:?}/data/catalog-copy" && must cp -a "$W/backup-catalog-copy" "$LAB/data/catalog-copy"
each start source && must within 60 eval 'LIMIT=3 on source holds >/dev/null 2>&1' && each start reader-0
sleep 8
last=1003
control || for last in 1004 1005; do
	fill "$DATA/file" && publish "$last" && { LIMIT=3 on source snapshot >/dev/null 2>&1; sleep 1; }
done
each start catalog-0
within 90 eval 'LIMIT=20 job 0 -- cmp "$W/at/file" "$W/truth/$last/file" >/dev/null 2>&1' || broken "no job reads the newest copy: $(problems)"
reads "$W/job/file" "$W/truth/1002/file" 60 || bug "the reader had the pin's tree, and its read gave: $WHY"
held "the pin reads"
