#!/bin/bash
# Directory driver, where each snapshot is a block device with a mount of its own. The site rotates them by umount, mv and mount.
# The source looks before the mount, and takes the renamed mount point for a whole copy, so jobs get an empty tree. Breaks B1, DIR4.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source-answers/common.bash"
. "$(dirname "$0")/mounts.bash"

image 1 && show 1 hourly.0
small_up --source "directory:$COPIES/*"

image 2
must within 10 umount "$COPIES/hourly.0"
if control; then mkdir "$COPIES/hourly.1"; else mv "$COPIES/hourly.0" "$COPIES/hourly.1"; fi
try_snap
show 1 hourly.1
show 2 hourly.0
got=$(newest version)
[[ $got = [12] ]] || bug "every snapshot has the file, and a new job got '$got'; the source had said: $SAID"
held "a new job got one of the site's snapshots"
