#!/bin/bash
# stale-witness-hides-a-restore-in-place.sh, as if the backup, the changes and the node's death fell within one second (PIN3, CAT4).
# No script can be sure of that timing, so this one gives the backup the node's last mark.
OVER=last exec "$(dirname "$0")/stale-witness-hides-a-restore.sh"
