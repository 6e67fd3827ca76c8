#!/bin/bash
# "Daemons leave alone the site's own files in their directories" (CHANGELOG.md). A reader's source.dir has two files of the site's, and the taker's has a namesake
# of one. The reader makes every *.json there a copy of the taker's, so it deletes one and overwrites the other. In the control their names end in .txt.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
control && end=txt || end=json
copy a 1
two_machines
taker=$LAB/data/source reader=$LAB/data/reader-0
echo taker >"$taker/inventory.$end" && echo reader >"$reader/inventory.$end" && echo reader >"$reader/notes.$end"
for n in 2 3; do # The reader has finished with one snapshot before it takes the next.
	copy "b$n" $n && must snap >/dev/null
	must within 60 serving 2 $n
done
left=$(cat "$reader"/{inventory,notes}."$end" 2>&1 | sed "s|$reader/||" | paste -sd,)
[ "$left" = reader,reader ] || bug "the reader's own inventory.json and notes.json now give: $left"
held "the site's files are as they were"
