#!/bin/bash
# "When their last pin ends they are freed" (docs/stores.md). A directory is renamed into a subtree after an older pin on that subtree was made.
# Only the newer pin can reach it, yet its blocks stay evacuated, in the user's share, for as long as the older one lives. In the control it is written in place.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
budget() { must lab kill source; must sed -i "s/^hold_budget.*/hold_budget = '$1'/" "$LAB/source.toml"; must lab start source; }
btrfs_source
fill "$DATA/proj/code" 2 4K
control || fill "$DATA/staging/set" 30 1M
up --source "btrfs:$DATA" --catalogs 1 --stores 2 --workers 1 --hold-budget 1TB --rtt 10ms
must on worker-0 pin paper --subtree proj --for 30d >/dev/null
if control; then fill "$DATA/proj/set" 30 1M; else mv "$DATA/staging/set" "$DATA/proj/set"; fi
must snap >/dev/null
must on worker-0 pin job --subtree proj >/dev/null
rm -r "${DATA:?}/proj/set"
must snap >/dev/null
budget 1KB
must within 90 released 2
must within 30 eval '[ "$(kept_mb)" -ge 60 ]'
must on worker-0 unpin job >/dev/null
within 45 eval '[ "$(report "(.stores.kept_bytes // 0) / 1e6 | floor")" = 0 ]' || bug "the stores keep $(kept_mb) MB for a pin that can reach 8 KB"
held "the room was freed"
