#!/bin/bash
# The source's holds are deleted while no job runs. Until the next interval, every new job is pinned to a snapshot that is gone, and gets
# EIO for each cold file. `status` says that all is well, and failures.md that there is nothing to do. Breaks OPS1 and SRC6.
# The control runs `farsnap snapshot` after the deletion.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source
echo contents >"$DATA/file"
describe "$DATA" && sed -i '/^interval/d' "$W/sites.toml" && node n1 11 "$BOTH" && worker w1
init && deploy source n1 w1
must at w1 wait >/dev/null

must btrfs -q subvolume delete "$FS"/.farsnap-data/farsnap-v1-*
! control || must snapshot
noticed() { ! well n1 || [ "$(at n1 status --json | jq .head.number)" -gt 1 ]; }
within 60 noticed && held "the source took a snapshot, or status has a problem: $(problems n1)"
said=$(at w1 run --at "$W/at" -- cat "$W/at/file" 2>&1) || bug "a minute later status still said that all is well, and a new job got: ${said//$W\//}"
held "a new job reads"
