#!/bin/bash
# A hold follows a rotated snapshot, also across an upgrade (DIR8, PIN1, UP3). As link-in-follow-loses-a-rotated-copy, but the first rotation is under
# ca881442, which records the real path and takes the pool's mount for the copy's own. The names rotate again while the source is stopped for the
# upgrade, so that record is never mended, and the copy is taken for deleted. In the control they rotate after the start.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/restores.bash"
. "$(dirname "$0")/common.bash"
. "$(dirname "$0")/../source-machines/rotation.bash"
copies_source
disk "$W/mnt/pool" 100M
COPIES=$W/mnt/pool/snapshots
mkdir "$COPIES" && ln -s "$COPIES" "$W/snapshots"
use_release ca881442 "${FARSNAP_OLD:-}"
seal() { must "$FARSNAP" publish "$1" >/dev/null; }
rotate
small_up --source "directory:$COPIES/hourly.*"
reconfigure "/^ *follow/s|$COPIES|$W/snapshots|"
rotate && cp "$DATA/file" "$W/truth/file" && must snap >/dev/null
must view job 0
rotate && must snap >/dev/null
each kill source destination worker-0
FARSNAP=$TESTED
control || rotate
each start source destination worker-0
control && must snap >/dev/null && rotate
must snap >/dev/null
must cmp "$COPIES/hourly.2/file" "$W/truth/file"
reads "$W/job/file" "$W/truth/file" 30 || bug "the job's copy is whole at hourly.2, and the job got: $WHY. Status has [$(problems)]"
held "the job read its file"
