#!/bin/bash
# source.dir and all catalog nodes of a `directory` source are lost together, and it can't write beside its snapshots. So it has no copy
# of its catalog, and the pin ends. In the control catalog_copy is set. Breaks PIN1.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source-holds/common.bash"
copies_source
fill "$DATA/f" && publish 1001
must mkdir "$W/read-only" "$W/kept"
must mount -o bind,ro "$COPIES" "$W/read-only"
on_exit "umount -l $W/read-only"
small_up --source "directory:$W/read-only/*"
if control; then
	must lab kill source
	sed -i "/^\[source.directory\]/a catalog_copy = '$W/kept'" "$LAB/source.toml"
	must lab start source
fi
must view job 0 --pin job
fill "$DATA/f" && publish 1002
must snap >/dev/null

must lab wipe source
must lab wipe catalog-0
must lab start source
must lab start catalog-0
publish 1003 && must on source snapshot >/dev/null
LIMIT=90 on worker-0 run --at "$W/at" -- true || broken "no job starts"
reads "$W/job/f" "$W/truth/1001/f" 60 || bug "nobody ended the pin, and its read gave: $WHY"
held "the pin reads"
