#!/bin/bash
# The disk of the source's second place hangs through two snapshots, and then answers again. The copy of the catalog lacks the second,
# under "all is well". source.dir and the catalog node are lost, and a pin on it ends. Breaks PIN1. In the control the disk doesn't hang.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../recovery/common.bash"
. "$(dirname "$0")/../source-holds/common.bash"
copies_source
fill "$DATA/f" && publish 1001
disk "$W/kept" 30M
small_up --source "directory:$COPIES/*"
set_catalog_copy
must snap >/dev/null

on_exit "fsfreeze -u $W/kept"
control || must fsfreeze -f "$W/kept"
for name in 1002 1003; do fill "$DATA/f" && publish $name && must snap >/dev/null; done
must view job 0 --pin job
control || must fsfreeze -u "$W/kept"
must within 30 is source '.problems | length == 0' status
within 15 grep -Eqs '"number": ?3\b' "$W"/kept/.farsnap-copy-*/.farsnap-catalog.json

each wipe source catalog-0
each start source catalog-0
reads "$W/job/f" "$DATA/f" 90 || bug "the disk answered again and status had no problem, but the pin's read gave: $WHY"
held "the pin reads"
