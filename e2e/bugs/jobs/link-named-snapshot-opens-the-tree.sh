#!/bin/bash
# A `directory` source follows snapper's data/.snapshots/*/snapshot, and takes data/snapshot for the live tree. A user makes a symbolic
# link of that name. The directories above its target then guard views, and those above the tree don't. Breaks SEC5.
. "$(dirname "$0")/../lib.sh"
btrfs_source
mkdir "$FS/lab" "$FS/scratch" && DATA=$FS/lab/data && must btrfs -q subvolume create "$DATA"
echo secret >"$DATA/notes" && chmod 644 "$DATA/notes" && chmod 755 "$FS/scratch"
chgrp 4320 "$FS/lab" "$DATA" && chmod 750 "$FS/lab" && chmod 775 "$DATA"
as() { timeout 60 setpriv --reuid "$1" --regid "$1" --clear-groups "${@:2}" >/dev/null 2>&1; }
# The control's link has another name.
link=snapshot
control && link=latest
must as 4320 ln -s "$FS/scratch" "$DATA/$link"
must btrfs -q subvolume create "$DATA/.snapshots" && mkdir "$DATA/.snapshots/1"
must btrfs -q subvolume snapshot -r "$DATA" "$DATA/.snapshots/1/snapshot"
! as 4321 cat "$DATA/notes" || broken "the stranger reads it at the source"

up --source "directory:$DATA/.snapshots/*/snapshot" --workers 1 --catalogs 1
must view job 0
must as 4320 cat "$W/job/notes"
! as 4321 cat "$W/job/notes" || bug "a stranger reads a file that they can't reach at the source"
held "the stranger is refused, as at the source"
