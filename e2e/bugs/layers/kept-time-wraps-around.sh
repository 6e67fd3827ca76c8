#!/bin/bash
# Kept files keep their modification times. One that is dated after 2262, as a stamp that must never look old may be, is kept
# with a date before 1902, and so the next job's make builds it again. The control dates it 2200.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/users.bash"
btrfs_source
chown $ADA:$ADA "$DATA"
site
disk "$HOME_DIR/disk" 600M ext4
chown $ADA:$ADA "$HOME_DIR/disk"
when=$(date -d "$(control && echo 2200 || echo 2300)-01-01" +%s)
touch -d "@$when" "$HOME_DIR/disk/probe" && [ "$(stat -c %Y "$HOME_DIR/disk/probe")" = "$when" ] || broken "the disk can't store that time"
layer=(--pin trial "--writable=$HOME_DIR/disk/kept" --writable-size 64MiB)
first=$(job "${layer[@]}" -- sh -c "touch -d @$when '$W/at/stamp' && stat -c %Y '$W/at/stamp'") && [ "$first" = "$when" ] || broken "the first job got $first"
got=$(job "${layer[@]}" -- stat -c %Y "$W/at/stamp") || broken "the second job failed"
[ "$got" = "$when" ] || bug "a file of $(date -d "@$when" +%F) came back as of $(date -d "@$got" +%F)"
held "the time was kept"
