#!/bin/bash
# btrfs driver. Subvolumes and mounts come, move and go in the tree, and the exclusions change. Jobs see empty
# directories, or what a mount hides, and get no error. The control has none.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/gaps.bash"
next() { snap; }
make_tree
up --source "btrfs:$DATA" --catalogs 1 --stores 1 --workers 1 --rtt 2ms
live_through_gaps
