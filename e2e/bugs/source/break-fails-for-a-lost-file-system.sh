#!/bin/bash
# A hold whose file system is gone for good ends with `holds break`, as `status` says (HOLD4, OPS1). The site has moved its snapshots
# to a new disk, and dropped the old one. Its `release` command fails for a path that doesn't exist, so the break fails, and the source
# keeps the hold and the problem for ever. In the control only the snapshot is deleted, for which the source lets that command fail.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
copies_source 100M
fill "$DATA/file" && publish 1001
small_up --source "directory:$COPIES/*"
with_hold_commands "$COPIES/1001"
said=
must view job 0
if control; then
	rm -rf "${COPIES:?}/1001"
else
	lab kill source && must umount "$COPIES" && rm "$COPIES.img" && disk "$COPIES" 100M && rmdir "$COPIES/lost+found"
fi
fill "$DATA/file" && publish 1002
control || must lab start source
must snap >/dev/null
if ! control; then
	advises() { on source status | grep -q 'holds break'; }
	must within 30 advises
	said=$(on source holds break 1 2>&1 | tail -n 1)
fi
reads "$W/job/file" "$W/truth/1001/file" 20
must on worker-0 unmount "$W/job"
mended() { holds_are 2 && [ -z "$(problems)" ]; }
within 30 mended || bug "\`holds break 1\` said [${said//$W\//}]. The job got: $WHY. With no pin left the source holds $(holds), and status has [$(problems)]"
held "the hold is gone, and all is well"
