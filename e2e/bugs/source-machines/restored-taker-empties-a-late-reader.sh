#!/bin/bash
# restored-taker-empties-a-newer-reader.sh, with a reader that starts long after the taker (PIN1).
LATE=1 exec "$(dirname "$0")/restored-taker-empties-a-newer-reader.sh"
