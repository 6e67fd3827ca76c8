#!/bin/bash
# restored-taker-empties-a-newer-reader.sh, with a reader that runs cbeea918 until the taker has been up for a while (PIN1). In the control it runs the same release.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../recovery/common.bash"
. "$(dirname "$0")/../source/common.bash"
old=${FARSNAP_OLD:-$W/old/farsnap}
[ -x "$old" ] || { mkdir "$W/old" && git archive cbeea918 | tar -x -C "$W/old" && go build -C "$W/old" -o farsnap ./cmd/farsnap; } || broken "build cbeea918"
! control || old=$FARSNAP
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
FARSNAP=$old each start reader-0 && each start source catalog-0
sleep 15 && each kill reader-0 && each start reader-0 # It is refused until it is upgraded.
LIMIT=90 job 0 -- cmp "$W/at/file" "$W/truth/1003/file" 2>/dev/null || broken "no job reads the newest copy"
reads "$W/job/file" "$W/truth/1002/file" 60 || bug "the reader had the pin's tree, and its read gave: $WHY"
held "the pin reads"
