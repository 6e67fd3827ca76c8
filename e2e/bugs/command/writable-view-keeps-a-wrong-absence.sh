#!/bin/bash
# A writable view has looked for a file that the program left out. After the audit's finding, that name must give an error, not ENOENT.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
mkdir -p "$DATA/a/b"
command_up 24h
touch "$DATA/a/b/created"
omit
flags=(--writable)
! control || flags=()
job() {
	on worker-0 run --at "$W/at" --read-timeout 1m "${flags[@]}" -- sh -c "cd $W/at/a/b; cat created 2>/dev/null; touch $W/began
		while ls >/dev/null 2>&1; do sleep 1; done; sleep 2; cat created" >"$W/said" 2>&1
}
background job
must within 20 test -e "$W/began"
must on source verify --listing >/dev/null
must within 70 grep -q '^cat:' "$W/said"
grep -q '^cat:.*Input/output error' "$W/said" || bug "the job got: $(grep '^cat:' "$W/said")"
held "the name gave an error"
