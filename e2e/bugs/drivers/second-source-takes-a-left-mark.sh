#!/bin/bash
# Two sources on one btrfs share a CA, and each has its own subvolume and source.dir. The first one's subvolume is renamed, and
# its old snapshots directory empties but keeps its mark. A new subvolume gets the old name, and the second source. That source
# takes the mark for its own, and with it the first one's present directory, so the two can never run together.
# Breaks BTRFS2 and HOLD1. In the control the new subvolume has another name.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../operator/common.bash"
btrfs_source
files "$DATA/d" 1
layout() { describe "$1" && node n1 11 "$BOTH" && worker w1; }
holds_in() { find "$FS/.farsnap-$1" -maxdepth 1 -name 'farsnap-v1-*' | wc -l; }
none_in() { snapshot 2>/dev/null && [ "$(holds_in "$1")" = 0 ]; }
layout "$DATA" && init && deploy source n1 w1
must at w1 wait >/dev/null
stop source
must mv "$DATA" "$FS/archive"
layout "$FS/archive" && init --overwrite && deploy source
must within 90 none_in data

second=$DATA
! control || second=$FS/other
must btrfs -q subvolume create "$second"
files "$second/d" 1
NET=${NET%.*}.0 DEPLOYMENT=$W/deployment2
mkdir "$DEPLOYMENT" && must cp -a "$W/deployment/ca" "$DEPLOYMENT/"
describe "$second" && node n2 11 "$BOTH" && sed -i 's|var/source|var/source2|' "$W/sites.toml" && init --overwrite
must mv "$DEPLOYMENT/machines/source" "$DEPLOYMENT/machines/source2"
deploy source2 n2
settled() { gone "$(cat "$W/pid/source2")" || LIMIT=20 at source2 snapshot --wait >/dev/null 2>&1; }
must within 90 settled
! grep -q 'another farsnap source' "$W/log/source2.log" || bug "the second source doesn't start: $(tail -n 1 "$W/log/source2.log" | sed "s|$W/||g")"
must at source2 snapshot --wait >/dev/null
must snapshot
held "both sources take snapshots"
