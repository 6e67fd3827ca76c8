#!/bin/bash
# `run`'s command is a script that was saved on Windows. The message blames --at and conda, and names neither the interpreter nor the line ending.
# Bash would show "/bin/sh^M". Breaks the rule that a message names its cause.
. "$(dirname "$0")/../lib.sh"
btrfs_source
end='\r\n'
! control || end='\n'
printf '#!/bin/sh%btrue%b' "$end" "$end" | install /dev/stdin "$DATA/job.sh"
up --source "btrfs:$DATA" --workers 1 --catalogs 1 --stores 1

said=$(on worker-0 run --at "$W/at" -- "$W/at/job.sh" 2>&1) && held "it ran"
grep -q job.sh <<<"$said" || broken "$said"
grep -Eqi '\\r|\^M|CRLF|carriage|line end|Windows' <<<"$said" || bug "it said: $said"
held "it said: $said"
