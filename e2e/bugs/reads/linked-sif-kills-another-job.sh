#!/bin/bash
# Another job's failed read doesn't count (READ7). An image has a second hard link, and a signature after its file system, as a SIF has. A job binds its view at another
# path, as a container's volume does, and mounts the image under its own name. Part of it is lost with a broken hold, and the user's other job is killed too.
# In the control the image has one link.
. "$(dirname "$0")/apart.bash"
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/images.bash"
start_with_an_image
size=$(stat -c %s "$DATA/env.sqsh")
mkdir "$DATA/old" "$W/volume"
head -c 4k /dev/urandom >>"$DATA/env.sqsh"
control || must ln "$DATA/env.sqsh" "$DATA/old/env.sqsh"
must snap >/dev/null
lose_the_image() {
	rm -f "$DATA/env.sqsh" "$DATA/old/env.sqsh"
	must snap >/dev/null
	must on source holds break 2 >/dev/null
	touch "$W/go"
}
judge_the_second_job image/weights "mount --bind at volume && mount -t squashfs -o ro,loop,sizelimit=$size volume/env.sqsh image" true
