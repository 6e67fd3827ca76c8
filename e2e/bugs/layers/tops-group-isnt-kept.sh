#!/bin/bash
# A job gives the top of its view, a --subtree, another group and the setgid bit, so that only that team reads its results. The next job
# gets the new mode with the old group, so its file is open to a group that the first had shut out. In the control the directory isn't the top.
# Promise (LAYER3, LAYER8): the next job starts with the changes.
# Cause: apply in layer/receive.go keeps the top's mode and ACLs in the manifest, and not its group.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
ALL=100 TEAM=50
install -d -o $ADA -g $ALL "$DATA/p"
site
in_team() {
	(cd "$OUT" && setpriv --reuid $ADA --regid $ADA --groups $ALL,$TEAM env FARSNAP_CONFIG="$LAB/worker-0.toml" timeout 100 "$W/bin/farsnap" run --at "$AT" --pin trial \
		"${flags[@]}" --writable="$KEPT" --writable-size 64MiB -- sh -ec "cd $top; umask 027; $1")
}
flags=(--subtree p) top=$AT
! control || flags=() top=$AT/p
must in_team "chgrp $TEAM .; chmod 2755 ."
got=$(in_team 'echo secret >result; stat -c %g result') || broken "the second job failed"
[ "$got" = $TEAM ] || bug "the next job's file has group $got in place of $TEAM; in DIR: $(stat -c '%a %g' "$KEPT/result")"
held "the file has the team's group"
