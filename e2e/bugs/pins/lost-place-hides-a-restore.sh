#!/bin/bash
# unrecorded-numbers-hide-a-restore.sh, with a second place that works, and is lost at the restore (B2).
LOST=${LOST:-place} exec "$(dirname "$0")/unrecorded-numbers-hide-a-restore.sh"
