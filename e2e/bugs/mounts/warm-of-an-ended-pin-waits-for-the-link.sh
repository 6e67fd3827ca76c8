#!/bin/bash
# With the link cut, a view is unmounted while a `warm` of paths in it waits. Its pin ends, but the warm goes on waiting, and keeps
# one of its user's eight turns. Breaks WARM1 and PIN10. In the control the view stays, and the link returns.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../clients/common.bash"
btrfs_source
files "$DATA/set" 10 100000
up --source "btrfs:$DATA" --catalogs 1 --stores 1 --workers 1
must view at 0
must lab link cut >/dev/null
LIMIT=300 background on worker-0 warm "$W/at/set" >"$W/said" 2>&1
warm=$!
sleep 5
! gone $warm || broken "the warm didn't wait: $(tail -1 "$W/said")"
if control; then must lab link heal >/dev/null; else must on worker-0 unmount "$W/at"; fi
within 60 gone $warm || bug "the warm still waits after 60 s"
wait $warm && control && held "the warm succeeded"
grep -q "has ended" "$W/said" || bug "the warm said: $(tail -1 "$W/said")"
held "the warm said: $(tail -1 "$W/said")"
