#!/bin/bash
# restored-taker-empties-an-unlisted-reader.sh, with a reader that starts long after the taker, which has heard another by then (PIN1).
LATE=1 READERS=2 exec "$(dirname "$0")/restored-taker-empties-an-unlisted-reader.sh"
