#!/bin/bash
# A nested mount gives EIO, never an empty directory (LIMIT4, B1). As in late-unmount-shows-an-empty-directory.sh, a disk is mounted in the tree
# at the site's snapshot, and away at its adoption. The names are in a local time east of the source's UTC. In the control they are in UTC.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/restores.bash"
export TZ=UTC
if control; then zone=UTC; else zone=CET-1; fi
DATA=$W/data COPIES=$W/data/.snapshots
disk "$DATA" 32M
mkdir -p "$COPIES" "$DATA"/{a,b}
disk "$W/child" 16M
rmdir "$W/child/lost+found" && must mount --bind "$W/child" "$DATA/b"
echo line | tee "$DATA"/{a,b}/file >/dev/null
take() {
	echo "$1" >"$DATA/version"
	must fsfreeze -f "$DATA" && cp "$DATA.img" "$W/$1.img"
	fsfreeze -u "$DATA"
	at=$COPIES/$(TZ=$zone date +%F_%H%M%S)
	must mkdir "$at" && must mount -o loop,ro "$W/$1.img" "$at"
}
take 1
up --source "directory:$COPIES/*" --catalogs 1 --stores 2 --workers 1 --rtt 2ms
files() { job 0 -- find "$W/at/a" "$W/at/b" -type f 2>"$W/said"; }
! files >/dev/null || broken "the mount gives no error in the first snapshot"

sleep 1 && take 2
sleep 1 && must umount "$DATA/b" && sleep 2
must snap >/dev/null
must mount --bind "$W/child" "$DATA/b"
must snap >/dev/null
[ "$(seen 0)" = 2 ] || broken "the second snapshot wasn't adopted"
got=$(files) || held "the job failed: $(last_said)"
[ "$(wc -l <<<"$got")" = 2 ] || bug "the tree had two files at the snapshot, and has now. \`find\` saw one, and exited with 0. status has $(problems)"
held "the job saw both files"
