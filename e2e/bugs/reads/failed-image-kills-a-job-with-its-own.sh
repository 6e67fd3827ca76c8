#!/bin/bash
# Another job's failed read doesn't count (READ7). Two jobs of one user have one pin on a worker, and each mounts a SquashFS image from its view.
# Part of that is lost with a broken hold. Only the first job reads that part, and both are killed.
# In the control the first job reads the image as a file. It needs squashfs-tools.
. "$(dirname "$0")/apart.bash"
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/images.bash"
start_with_an_image
# With -o loop, mount would give both jobs one device.
cat >"$W/mount.sh" <<'SH'
device=$(losetup -rf --show at/env.sqsh) || exit 9
mount -t squashfs -o ro "$device" image
losetup -d "$device" # It goes with its mount.
test -e image/weights
SH
judge_the_second_job "$(control && echo at/env.sqsh || echo image/weights)" "sh mount.sh" "sh mount.sh"
