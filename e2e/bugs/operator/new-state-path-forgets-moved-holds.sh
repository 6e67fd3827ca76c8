#!/bin/bash
# The subvolume is renamed while the source is down, and source.dir is lost and gets a new path. Nothing then ties the earlier
# holds to this source: replication stops, and those snapshots stay for good.
# Breaks PIN1, READ2, SRC3 and HOLD1. In the control source.dir keeps its path.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
. "$(dirname "$0")/moved.bash"
if control; then move_holds lost source; else move_holds lost source2; fi
