#!/bin/bash
# Another job's failed read doesn't count (READ7). A job binds a SquashFS image from its view under another name, as a container's volume does, and mounts that.
# Part of it is lost with a broken hold. No device's file has the image's name, so the user's other job is killed too. In the control the name stays.
. "$(dirname "$0")/apart.bash"
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/images.bash"
start_with_an_image
name=$(control && echo env.sqsh || echo container.img)
touch "$W/$name"
judge_the_second_job image/weights "mount --bind at/env.sqsh $name && mount -t squashfs -o ro,loop $name image" true
