#!/bin/bash
# source.dir and all catalog nodes are wiped together. The pinned snapshot is listed again with new stubs, and a cold file
# that the worker had looked up before can't be read. Breaks PIN1, READ2. In the control source.dir is kept.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source
mkdir "$DATA/d"
echo cold >"$DATA/d/file"
up --source "btrfs:$DATA"
publish 2
must view job 0 --pin job-1
must stat "$W/job/d/file" >/dev/null

if control; then each kill source; else each wipe source; fi
each wipe $CATALOGS
each start source $CATALOGS
LIMIT=60 must on source snapshot --wait >/dev/null
read=$(timeout -s KILL 40 cat "$W/job/d/file" 2>&1)
[ "$read" = cold ] || bug "the snapshot is held, and the pinned view's read gave ${read:-nothing in 40 s}"
held "the pinned view read its file"
