#!/bin/bash
# A store takes "a directory on each disk", and doesn't write where a disk is missing. Here node.store.dirs is a glob, as other systems take.
# The store makes a directory of that very name beside the mount points, and fills the system's disk. Both real disks stay empty, and neither
# status nor doctor objects to the name. The control lists the two disks.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/users.bash"
try_dirs "$(control && echo "'$W/root/mnt/d1', '$W/root/mnt/d2'" || echo "'$W/root/mnt/d*'")"
