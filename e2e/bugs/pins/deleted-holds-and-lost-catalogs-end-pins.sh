#!/bin/bash
# A pin is evacuated. Every hold is deleted, and source.dir and the catalog node are lost. The source's copy of the catalog has the pin's
# tree but no held snapshot, so it isn't believed, and the pin ends. Breaks PIN1. In the control the holds stay.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../recovery/common.bash"
. "$(dirname "$0")/common.bash"
rescue_site
fill file && cp "$DATA/file" "$W/expected" && publish 2
must view job 0 --pin job
fill file && publish 3
must within 90 is source 'length == 1' holds

each wipe source catalog-0
if ! control; then
	top=$(findmnt -no TARGET -T "$DATA")
	for hold in $(btrfs subvolume list -r "$top" | awk '{print $NF}'); do
		must btrfs -q subvolume delete "$top/$hold"
	done
fi
each start source catalog-0
within 120 eval '[ -n "$(shown 1)" ]' || broken "no job starts"
said=$(timeout -s KILL 90 cmp "$W/job/file" "$W/expected" 2>&1) || bug "no store was lost, and the pin's read gave: ${said:-no answer in 90 s}"
held "the evacuated pin reads"
