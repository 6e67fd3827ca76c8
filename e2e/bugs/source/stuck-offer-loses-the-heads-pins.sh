#!/bin/bash
# With `kept_for`, pins are evacuated in time, and a full catalog disk fails snapshots, not reads or pins (DIR5, TREE10, PIN1). The catalog's disk is nearly full,
# so the next snapshot stays on offer. `onExpiringHeadLocked` does nothing while there is an offer, however old, so the head's pins are never
# evacuated, though the link and the stores are idle. The site prunes on time. In the control the disk has room.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/restores.bash"
copies_source
fill "$DATA/file" && cp "$DATA/file" "$W/expected"
copy 1
up --source "directory:$COPIES/*" --catalogs 1 --stores 2 --workers 1 --rtt 2ms
own_disk catalog-0 600M
reconfigure source -e "s/^kept_for.*/kept_for = '30s'/" -e "s/^interval.*/interval = '2s'/"
mkdir "$W/links" && must python3 -c 'import base64, os, sys
for i in range(2500): os.symlink(base64.b85encode(os.urandom(3000)), f"{sys.argv[1]}/{i}")' "$W/links"
echo 2 >"$DATA/version" && copy 2 && end=$((SECONDS + 33))
must snap >/dev/null
must view job 0 --pin job
FS=$LAB/data/catalog-0
control || nearly_fill 50
mv "$W/links" "$DATA" && fill "$DATA/file" && copy 3
sleep $((end - SECONDS))
! control || must within 60 released 2
control || [ "$(shown 0)" = 2 ] || broken "the head has moved, or jobs don't start"

said=$(problems worker-0)
rm -r "${COPIES:?}"/{1,2}
rm -f "$FS/filler"
reads "$W/job/file" "$W/expected" || bug "the link and the stores were well, but the job got: $WHY. status had: $said"
held "the pin reads"
