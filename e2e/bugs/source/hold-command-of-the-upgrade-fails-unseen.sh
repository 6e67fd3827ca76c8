#!/bin/bash
# upgrade-hides-a-failing-hold-command.sh, with a `hold` that comes with the upgrade itself (DIR3, PIN1, UP3).
AT_ONCE=1 exec "$(dirname "$0")/upgrade-hides-a-failing-hold-command.sh"
