#!/bin/bash
# A directory of mode 750 holds the tree, `data`, and beside it `.snapshots`, whose `data.N` a `directory` source follows. The source
# takes that directory for the live tree, and so leaves it out of those above. Every user reads the files in a view. Breaks SEC5.
. "$(dirname "$0")/../lib.sh"
btrfs_source
# The control's folder has another name.
folder=$FS/lab/.snapshots
control && folder=$FS/lab/snapshots
mkdir -p "$folder" && DATA=$FS/lab/data && must btrfs -q subvolume create "$DATA"
echo secret >"$DATA/notes" && chmod 644 "$DATA/notes" && chmod 755 "$DATA" "$folder"
chgrp 4320 "$FS/lab" && chmod 750 "$FS/lab"
must btrfs -q subvolume snapshot -r "$DATA" "$folder/data.1"
reads() { timeout 60 setpriv --reuid "$1" --regid "$1" --clear-groups cat "$2/notes" >/dev/null 2>&1; }
must reads 4320 "$DATA"
! reads 4321 "$DATA" && ! reads 4321 "$folder/data.1" || broken "the stranger reads it at the source"

up --source "directory:$folder/data.*" --workers 1 --catalogs 1
must view job 0
must reads 4320 "$W/job"
! reads 4321 "$W/job" || bug "a stranger reads a file that they can reach neither in the live tree nor in its snapshot"
held "the stranger is refused, as at the source"
