#!/bin/bash
# stale-witness-hides-a-restore.sh, with the backup written over the catalog node's files (PIN3, CAT4).
OVER=1 exec "$(dirname "$0")/stale-witness-hides-a-restore.sh"
