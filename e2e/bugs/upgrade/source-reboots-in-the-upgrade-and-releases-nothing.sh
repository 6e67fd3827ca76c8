#!/bin/bash
# As source-restarts-twice-and-releases-nothing, with a `directory` source whose source.dir is mounted again between the two starts,
# as in a reboot. Breaks HOLD1. In the control it stays mounted.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/twice.bash"
DATA=$W/data COPIES=$W/copies
files "$DATA/d" 4
disk "$W/var/source" 1G
mkdir "$COPIES"
change() { must cp -a "$DATA" "$COPIES/.new" && finish "$COPIES/.new" "$COPIES/$(date +%s%N)"; }
change
describe_copies "$COPIES"
reboot_source() {
	sleep 2 && stop source
	control || { must umount "$W/var/source" && must mount -o loop "$W/var/source.img" "$W/var/source"; }
	start source
}
upgrade_in_two_starts change reboot_source
