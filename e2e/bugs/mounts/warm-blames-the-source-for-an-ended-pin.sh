#!/bin/bash
# A pin is ended while `warm --pin` is at work, and its snapshot goes. The warm says that the source has lost the files, and points
# to `status`, which has nothing to say. It reports a loss that didn't happen. In the control the pin stays.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../stores/common.bash"
btrfs_source 1G
fill "$DATA" 2 100K
up --source "btrfs:$DATA" --catalogs 1 --stores 1 --workers 1
must on worker-0 pin job >/dev/null
fill "$DATA" 2 100K
must snap >/dev/null

# The list's lines go to the agent in parts, so the second file comes after the first has been fetched.
mkfifo "$W/list"
background on worker-0 warm --pin job --from "$W/list" >"$W/said" 2>&1
warm=$!
exec 3>"$W/list"
yes f1 | head -100000 >&3
hydrated() { [ "$(on worker-0 estimate --pin job --json f1 | jq .missing_bytes)" = 0 ]; }
within 30 hydrated || broken "the warm didn't begin"
if ! control; then
	must on worker-0 unpin job >/dev/null
	within 30 released 1 || broken "the hold stays"
fi
echo f2 >&3
exec 3>&-
if wait $warm; then
	control || broken "the warm got the file"
	held "the warm succeeded"
fi
grep -q "pin has ended" "$W/said" || bug "the warm said: $(tail -1 "$W/said")"
held "the warm said: $(tail -1 "$W/said")"
