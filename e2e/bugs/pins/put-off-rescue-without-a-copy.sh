#!/bin/bash
# As put-off-rescue-loses-its-hold, while the source can't write the copy of its catalog.
# Breaks PIN1, CAT8. In the control it can.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../recovery/common.bash"
. "$(dirname "$0")/common.bash"
rescue_site
control || { block_the_copy && nearly_fill 80; } # A source with room would keep the hold.
lose_in_turn source
