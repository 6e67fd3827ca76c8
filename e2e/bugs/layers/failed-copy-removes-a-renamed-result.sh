#!/bin/bash
# A job renames a file that an earlier job has kept. DIR has no room for a second copy, so the job fails, and its user
# gives up its writes. The earlier result must still be there, under one name or the other. In the control DIR has room.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
install -d -o $ADA -g $ADA "$DATA/p"
site
disk "$W/home" "$(control && echo 100M || echo 40M)"
chmod 1777 "$W/home"
KEPT=$W/home/kept
must job 'head -c 20M /dev/urandom >p/model; cp p/model $OUT/model'
if ! job 'mv p/model p/model.best'; then
	must ada farsnap layers discard "$(ada farsnap layers --json | jq -r '.[0].id')"
fi
cmp -s "$OUT/model" "$KEPT/p/model" || cmp -s "$OUT/model" "$KEPT/p/model.best" || bug "the first job's result is gone under both names"
held "DIR still has the first job's result"
