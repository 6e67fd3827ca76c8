#!/bin/bash
# A dead reader has no effect on jobs (docs/machines.md). Only the taker and source.catalog_copy are restored, and the destination has lost nothing. A reader that is up has a snapshot
# that the destination has yet to get, and another is down. Replication stops, and status blames a restore of both sites. In the control both readers are up.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../recovery/common.bash"
. "$(dirname "$0")/../source/common.bash"
copies_source
fill "$DATA/file" && publish 1001
small_up --source "directory:$COPIES/*" --readers 2 --interval 1s
must within 30 all_have 1
each pause source
must cp -a "$LAB/data/catalog-copy" "$W/backup-catalog-copy"
back_up source
fill "$DATA/file" && publish 1002 && must within 30 head_is 2
each pause catalog-0
fill "$DATA/file" && publish 1003 && must within 30 all_have 3

each kill catalog-0
control || each kill reader-1
restore source
must rm -r "${LAB:?}/data/catalog-copy" && must cp -a "$W/backup-catalog-copy" "$LAB/data/catalog-copy"
each start source catalog-0
fill "$DATA/file" && publish 1004
within 60 head_is 4 || bug "no snapshot comes: $(problems)"
held "replication went on"
