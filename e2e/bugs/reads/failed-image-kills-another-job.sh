#!/bin/bash
# Another job's failed read doesn't count (READ7). Two jobs of one user have one pin on a worker. The first mounts a SquashFS image from its
# view, part of which is lost with a broken hold. The second reads only a hydrated file, and is killed for the first one's image.
# In the control the first job reads the image as a file. It needs squashfs-tools.
. "$(dirname "$0")/apart.bash"
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/images.bash"
start_with_an_image
judge_the_second_job "$(control && echo at/env.sqsh || echo image/weights)" "mount -t squashfs -o ro,loop at/env.sqsh image" true
