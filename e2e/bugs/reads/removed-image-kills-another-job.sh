#!/bin/bash
# Another job's failed read doesn't count (READ7). Two jobs of one user have one pin on a worker. The first mounts a SquashFS image from its
# writable view, and removes the file there. Part of the image is lost with a broken hold. Only the first job reads that part, and only it may fail,
# though the device's file is now "env.sqsh (deleted)". The control removes nothing. It needs squashfs-tools.
. "$(dirname "$0")/apart.bash"
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/images.bash"
start_with_an_image
judge_the_second_job image/weights "mount -t squashfs -o ro,loop at/env.sqsh image && test -e image/weights && $(control && echo true || echo rm) at/env.sqsh" true --writable
