#!/bin/bash
# A held copy is moved out of its folder, under a source that may not open file handles, as when it isn't root. The source takes it for
# gone, so a cold read fails where it should wait. Breaks PIN1. In the control the source has that right.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source-holds/common.bash"
copies_source
fill "$DATA/f" && publish 1001
small_up --source "directory:$COPIES/*"
control || { must lab kill source && must setpriv --bounding-set -dac_read_search "$FARSNAP" lab start "$LAB" source; }
must view job 0 --pin job
fill "$DATA/f" && publish 1002
must snap >/dev/null

must mv "$COPIES/1001" "$FS/attic"
background eval "sleep 20; mv '$FS/attic' '$COPIES/1001'"
reads "$W/job/f" "$W/truth/1001/f" 90 || bug "the held copy was only moved, and a read gave: $WHY"
held "the pin reads"
