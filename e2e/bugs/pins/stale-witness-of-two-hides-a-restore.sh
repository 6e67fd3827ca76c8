#!/bin/bash
# stale-witness-hides-a-restore.sh, with two stores. The one that is wiped had gone on alone (PIN3, CAT4).
STORES=2 exec "$(dirname "$0")/stale-witness-hides-a-restore.sh"
