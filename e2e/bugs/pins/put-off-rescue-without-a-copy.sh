#!/bin/bash
# As put-off-rescue-loses-its-hold, while the source can't write the copy of its catalog. No store can keep the trees
# in its place. Breaks PIN1, CAT8. In the control they can.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../history/common.bash"
. "$(dirname "$0")/common.bash"
rescue_site
block_the_copy
control || for store in $STORES; do must touch "$LAB/data/$store/reserve" && must chattr +i "$LAB/data/$store/reserve"; done
on_exit "chattr -i $LAB/data/store-*/reserve"
lose_in_turn source
