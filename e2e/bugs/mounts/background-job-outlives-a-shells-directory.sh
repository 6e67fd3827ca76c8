#!/bin/bash
# A program is left in the background of a `farsnap shell` that has no --at. When the shell ends, its files "don't exist", and it can end
# as a success. With --at it gets ENOTCONN, as promised. Breaks MOUNT5, TREE2.
. "$(dirname "$0")/../lib.sh"
btrfs_source
touch "$DATA/shard"
up --source "btrfs:$DATA" --workers 1 --catalogs 1 --stores 1
on_exit "touch $W/go"

at=()
! control || at=(--at "$W/at")
LC_ALL=C TMPDIR=$W SHELL=/bin/sh on worker-0 shell "${at[@]}" <<END || broken "the shell failed"
(until [ -e $W/go ] || [ ! -e $W ]; do sleep 0.1; done; cat "\$FARSNAP_ROOT/shard" 2>$W/said; touch $W/ended) &
END
touch "$W/go"
within 60 test -e "$W/ended" || broken "the program didn't end"
! grep -q 'No such file' "$W/said" || bug "it was told: $(cat "$W/said")"
held "it was told: $(cat "$W/said")"
