#!/bin/bash
# Another job's failed read doesn't count (READ7). Two jobs of one user have one pin on a worker, and mount a SquashFS image from their view, so
# `mount` gives both one loop device. Part of the image is lost with a broken hold. Only the first job reads that part, and both fail.
# In the control the first job reads the image as a file. It needs squashfs-tools.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/images.bash"
start_with_an_image
mount="mount -t squashfs -o ro,loop at/env.sqsh image"
judge_the_second_job "$(control && echo at/env.sqsh || echo image/weights)" "$mount" "$mount"
