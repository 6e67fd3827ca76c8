#!/bin/bash
# A hold follows a rotated snapshot (DIR8, PIN1). The folder in `follow` is a symbolic link, as /snapshots is to /mnt/pool/snapshots.
# The first rotation has the source record the real path, in which it takes the pool's mount for the copy's own. At the second
# it no longer looks for the copy, and takes it for deleted. In the control `follow` has the real path.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
. "$(dirname "$0")/../source-machines/rotation.bash"
copies_source
disk "$W/mnt/pool" 100M
COPIES=$W/mnt/pool/snapshots
mkdir "$COPIES" && ln -s "$COPIES" "$W/snapshots"
if control; then folder=$COPIES; else folder=$W/snapshots; fi
rotate && cp "$DATA/file" "$W/truth/file"
small_up --source "directory:$COPIES/hourly.*"
reconfigure "/^ *follow/s|$COPIES|$folder|"
rotate && cp "$DATA/file" "$W/truth/file" && must snap >/dev/null
must view job 0
for _ in 1 2; do rotate && must snap >/dev/null; done
must cmp "$COPIES/hourly.2/file" "$W/truth/file"
reads "$W/job/file" "$W/truth/file" 30 || bug "the job's copy is whole at hourly.2, and the job got: $WHY. Status has [$(problems)]"
held "the job read its file"
