#!/bin/bash
# A view is unmounted while a `warm` of paths in it is at work. The view's pin ends, and its snapshot goes. The warm then waits for
# ever for a listing. It must finish, or say that the pin has ended. Breaks WARM1 and PIN10. In the control the view stays.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../clients/common.bash"
btrfs_source
files "$DATA/first" 1 1000
files "$DATA/then/far/below" 3000 100
up --source "btrfs:$DATA" --catalogs 1 --stores 1 --workers 1
must view at 0
touch "$DATA/new"
must snap >/dev/null

# The list's lines go to the agent in parts, so the last file is looked up after the first has been fetched.
mkfifo "$W/list"
LIMIT=300 background on worker-0 warm --from "$W/list" >"$W/said" 2>&1
warm=$!
exec 3>"$W/list"
yes "$W/at/first/f0" | head -30000 >&3
hydrated() { [ "$(on worker-0 estimate --json first | jq .missing_bytes)" = 0 ]; }
within 30 hydrated || broken "the warm didn't begin"
control || must on worker-0 unmount "$W/at"
sleep 25
(echo "$W/at/then/far/below/f2999" >&3) # The warm may have ended.
exec 3>&-
within 90 gone $warm || bug "after 90 s the warm says \"$(tail -1 "$W/said")\", and the problems are \"$(problems worker-0)\""
wait $warm && held "the warm succeeded"
! control || broken "the warm failed: $(tail -1 "$W/said")"
grep -q "has ended" "$W/said" || bug "the warm said: $(tail -1 "$W/said")"
held "the warm said: $(tail -1 "$W/said")"
