#!/bin/bash
# ended-jobs-fail-a-warm-that-fits, with a `warm` of 85% of the stores' room.
PERCENT=85 exec "$(dirname "$0")/ended-jobs-fail-a-warm-that-fits.sh"
