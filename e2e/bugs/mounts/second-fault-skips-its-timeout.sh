#!/bin/bash
# With the link cut, a job under `--read-timeout 1s` touches a mapping of a cold file and catches a signal while it waits, as any Go program does.
# It survives its SIGBUS, touches the page again, and gets the next one at once. docs/jobs.md promises a wait of 1 s.
#   CONTROL=1   the job gets no other signals
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../stores/common.bash"
if control; then set -- 0 0; else set -- 1.8 0; fi
. "$(dirname "$0")/two-faults.bash"
