#!/bin/bash
# A job sees its snapshot's tree, with or without a layer. Under --writable=DIR, files have another device number than their
# directories, so `du -x` leaves every file out and exits with 0. The control has a layer without a DIR.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/users.bash"
btrfs_source
mkdir "$DATA/set"
for i in 1 2 3 4; do head -c 5M /dev/urandom >"$DATA/set/shard$i"; done
sync -f "$DATA"
site
want=$(du -sxk "$DATA/set" | cut -f1)
got=$(job "--writable$(control || echo "=$HOME_DIR/kept")" --writable-size 64MiB -- du -sxk "$W/at/set") || broken "the job failed"
[ "${got%%[[:space:]]*}" = "$want" ] || bug "du -sx gave ${got%%[[:space:]]*} KiB in the job, and $want KiB at the source"
held "du -sx gave $want KiB in both"
