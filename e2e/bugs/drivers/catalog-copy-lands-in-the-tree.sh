#!/bin/bash
# Directory driver. The site mounts read-only block snapshots of an ext4 tree under the tree's own .snapshots, as is usual with LVM.
# The source writes its copy of the catalog into the live tree, so later views have it, and an ordinary user's `find` or `tar` of
# a view fails on it. drivers.md wants the copy outside the tree. d25255d writes nothing there. Breaks TREE14 ("Nothing flows back").
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source-answers/common.bash"
DATA=$W/data SNAPS=$W/data/.snapshots
! control || SNAPS=$W/.snapshots
disk "$DATA" 64M
rmdir "$DATA/lost+found"
mkdir "$SNAPS"
take() {
	echo "$1" >"$DATA/version"
	mkdir "$SNAPS/$1"
	must fsfreeze -f "$DATA"
	cp --sparse=always "$DATA.img" "$W/$1.img"
	must fsfreeze -u "$DATA"
	must mount -o loop,ro "$W/$1.img" "$SNAPS/$1" && seal "$SNAPS/$1"
}
on_exit "fsfreeze -u $DATA"
take 1
small_up --source "directory:$SNAPS/*"
sleep 1.1
take 2
must within 60 try_snap
must test "$(newest version)" = 2
must view job 0
if ! said=$(setpriv --reuid 65534 --regid 65534 --clear-groups tar -C "$W/job" -cf - . 2>&1 >/dev/null); then
	[ -n "$(find "$DATA" -xdev -name '.farsnap*')" ] || broken "tar: $said"
	bug "the source wrote $(find "$DATA" -xdev -path '*/.farsnap*' -type f | wc -l) files into the live tree, and a user's tar of a view failed: ${said//$'\n'/; }"
fi
held "the tree has only the site's files"
