#!/bin/bash
# rename-hides-a-plain-folder-for-one-snapshot.sh, with a plain folder that was made beforehand (B1).
OLDER=1 exec "$(dirname "$0")/rename-hides-a-plain-folder-for-one-snapshot.sh"
