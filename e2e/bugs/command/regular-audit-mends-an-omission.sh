#!/bin/bash
# Nothing but audit_interval starts the audit. It must mend the omission, and leave other files hydrated.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
mkdir "$DATA/a"
echo 1 | tee "$DATA"/a/{edited,right} >/dev/null
command_up 2s
must shows a/edited 1 # A cold read would fail the check at the open, and so start an audit.
must shows a/right 1
echo 2 >"$DATA/a/edited"
omit
within 90 shows a/edited 2 || bug "no audit mended it: $(problems)"
lab kill source
said=$(on worker-0 run --at "$W/at" --read-timeout 1m -- cat "$W/at/a/right" 2>/dev/null)
[ "$said" = 1 ] || bug "a right file is no longer hydrated"
held "a regular audit mended it"
