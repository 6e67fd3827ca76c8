#!/bin/bash
# During an upgrade from d25255d, the new source starts twice while the catalog nodes are down. No disk is lost or restored,
# so a snapshot that no pin needs must be released as usual.
#   FARSNAP_OLD=PATH   d25255d, already built; otherwise it is built from the checkout's history
#   CONTROL=1          the new source starts once
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/twice.bash"
btrfs_source 1G
files "$DATA/d" 4
describe "$DATA"
restart() { control || { sleep 2 && stop source && start source; }; }
upgrade_in_two_starts true restart
