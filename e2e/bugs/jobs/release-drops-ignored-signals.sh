#!/bin/bash
# As in the script below, with the program built as for a release.
scripts/build || exit 2
FARSNAP=$PWD/dist/farsnap exec "$(dirname "$0")/run-drops-other-ignored-signals.sh"
