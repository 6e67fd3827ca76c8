#!/bin/bash
# Directory driver. Reads of `catalog_copy` hang, and the source starts with source.dir on a new mount, as after a reboot.
# No new snapshot is published. Breaks TREE14. In the control nothing hangs.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source-holds/common.bash"
copies_source
echo 1 >"$DATA/version" && publish 1001
small_up --source "directory:$COPIES/*" --interval 2s
set_catalog_copy
must within 30 compgen -G "$W/kept/.farsnap-copy-*/.farsnap-catalog.json" >/dev/null
must lab kill source
dir=$(sed -n "s/^dir = '\(.*\)'/\1/p" "$LAB/source.toml")
must mount --bind "$dir" "$dir"
on_exit "umount -l $dir"
index=$(echo "$W"/kept/.farsnap-copy-*/.farsnap-catalog.json)
control || { must rm "$index" && must mkfifo "$index"; } # Opening it hangs.
echo 2 >"$DATA/version" && publish 1002
must lab start source
within 100 head_is 2 || bug "no new snapshot in 100 s: $(problems)"
held "the new copy was published"
