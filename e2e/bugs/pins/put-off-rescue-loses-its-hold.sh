#!/bin/bash
# Within one pin lifetime, the catalog node and source.dir are each lost several times. While the source has holds that its catalog doesn't
# know, it asks for no rescue of an evacuated pin. The hold that the pin had reached then becomes unknown too, and goes with the
# doubts, though it alone has some of the pin's files. Breaks PIN1, CAT8. The control leaves out the first loss of source.dir.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../recovery/common.bash"
. "$(dirname "$0")/common.bash"
rescue_site
if control; then lose_in_turn; else lose_in_turn source; fi
