#!/bin/bash
# The source runs in a chroot, whose top is a plain directory of the tree's btrfs. It overlooks a mount in the tree, and
# jobs list an empty directory there, with no error. In the control the chroot's top is a mount.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
disk "$W/disk" 500M btrfs
root=$W/disk/root DATA=$W/srv/data
mkdir -p "$root$W/srv" "$W/srv" "$root$LAB" "$root/proc"
must mount --bind --make-private "$root$W/srv" "$W/srv"
must btrfs -q subvolume create "$DATA"
mkdir "$DATA/team"
small_up --source "btrfs:$DATA"
lab kill source
must cp "$FARSNAP" "$root/farsnap"
for lib in $(ldd "$FARSNAP" 2>/dev/null | grep -o '/[^ ]*'); do must install -D "$lib" "$root$lib"; done

# shellcheck disable=SC2016
background unshare -m sh -ec '
	[ -z "${CONTROL:-}" ] || mount --bind "$0" "$0"
	mount -t proc proc "$0/proc"
	mount --bind "$1" "$0$1"
	mount -t tmpfs tmpfs "$0$2/team"
	echo text >"$0$2/team/file"
	exec chroot "$0" /farsnap source --config "$1/source.toml"' "$root" "$LAB" "$DATA" 2>>"$LAB/logs/source.log"
disown
on_exit "kill $!; within 20 gone $!"
if ! within 30 try_snap; then
	! control && grep -qi chroot - "$LAB/logs/source.log" <<<"$SAID" && held "the source refuses a chroot"
	broken "$SAID; $(tail -n 1 "$LAB/logs/source.log")"
fi
must view job 0
got=$(ls "$W/job/team" 2>&1) && [ "$got" != file ] && bug "team has a file at the source, and a job lists it as empty; status: $(problems)"
held "the job got: ${got//$W\//}"
