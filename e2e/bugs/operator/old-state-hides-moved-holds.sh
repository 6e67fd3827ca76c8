#!/bin/bash
# As new-state-path-forgets-moved-holds, with the old source.dir left where it was. Replication stops.
# Breaks SRC3 and HOLD1. In the control it is deleted.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
. "$(dirname "$0")/moved.bash"
if control; then move_holds lost source2; else move_holds kept source2; fi
