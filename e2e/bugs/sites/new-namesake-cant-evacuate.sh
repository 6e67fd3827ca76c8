#!/bin/bash
# A second site is added under the first one's destination.name, and takes itself for that site after a wipe. Its pins' holds then
# stay over the budget. Breaks HOLD8. In the control it has a name of its own.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source-holds/common.bash"
btrfs_source 1G
fill "$DATA/f" 8M
small_up --source "btrfs:$DATA" --hold-budget 1MB
if control; then second_site other; else second_site ""; fi
must within 90 head_is 1 worker-b
LIMIT=60 must on worker-b pin job >/dev/null
fill "$DATA/f" 8M && must snap >/dev/null
within 60 is_released 1 || bug "snapshot 1 is still held after 60 s; status: $(problems catalog-b)"
held "the pin was evacuated"
