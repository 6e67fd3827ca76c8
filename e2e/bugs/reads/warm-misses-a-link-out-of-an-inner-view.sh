#!/bin/bash
# As warm-refuses-an-inner-views-absolute-link.sh, but the glob begins in the inner view. `warm` counts the link as not followed, and exits 0.
BY=inner exec "$(dirname "$0")/warm-refuses-an-inner-views-absolute-link.sh"
