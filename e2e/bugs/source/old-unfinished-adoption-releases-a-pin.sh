#!/bin/bash
# A hold goes only on the destination's word (HOLD1). source.dir and the second place are restored from a backup made during an adoption, whose snapshot a job has since pinned.
# The source starts while the destination is out of reach, and releases that snapshot as abandoned. In the control the backup is made after the adoption.
#   RENAME=1   only source.dir is restored, and the site has renamed the snapshot
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../recovery/common.bash"
. "$(dirname "$0")/common.bash"
back_up_all() { back_up source && must cp -a "$place" "$W/backup-place"; }
copies_source
fill "$DATA/file" && publish 1001
small_up --source "directory:$COPIES/*" --interval 1s
with_hold_commands "$COPIES/1001"
sed -i '1r /dev/stdin' "$W/mark" <<-END
	[ "\$1 \${2##*/}" != "hold 1002" ] || { touch $W/begun; while [ -e $W/wait ]; do sleep 0.1; done; }
END
place=$(echo "$COPIES"/.farsnap-copy-*) pinned=$COPIES/1002
touch "$W/wait"
fill "$DATA/file" && publish 1002
must within 30 test -e "$W/begun"
control || back_up_all
rm "$W/wait" && must within 30 head_is 2
! control || { must snap >/dev/null && back_up_all; }
must view job 0 --pin job

each pause catalog-0
restore source
if [ -n "${RENAME:-}" ]; then
	pinned=$COPIES/0002 && must mv "$COPIES/1002" "$pinned"
else
	must rm -r "${place:?}" && must cp -a "$W/backup-place" "$place"
fi
fill "$DATA/file" && publish 1003
each start source
must within 60 site_holds "$COPIES/1003"
site_holds "$pinned" || bug "the site may prune a job's snapshot, after [$(commands)]"
each resume catalog-0
must within 60 head_is 3
reads "$W/job/file" "$W/truth/1002/file" 60 || bug "the job's read gave: $WHY"
held "the pinned snapshot stayed held"
