#!/bin/bash
# A source has one taker (TEAM5, SRC1). As restored-place-makes-two-takers, but the old taker is dead, and is started after the restore.
RESTART=1 exec "$(dirname "$0")/restored-place-makes-two-takers.sh"
