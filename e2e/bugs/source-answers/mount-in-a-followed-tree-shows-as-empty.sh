#!/bin/bash
# Directory driver, on snapper's snapshots. Subvolumes and mounts come, move and go in the live tree, and the exclusions
# change. Jobs see empty directories, or what a mount hides, and get no error. The control has none.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/gaps.bash"
n=0
take() { n=$((n + 1)) && mkdir "$DATA/.snapshots/$n" && btrfs -q subvolume snapshot -r "$DATA" "$DATA/.snapshots/$n/snapshot"; }
next() { take && snap; }
make_tree
must take
up --source "directory:$DATA/.snapshots/*/snapshot" --catalogs 1 --stores 1 --workers 1 --rtt 2ms
live_through_gaps
