#!/bin/bash
# The only destination is retired at the source, and still calls. `snapshot --wait` then waits for ever and says nothing, though the
# source knows that no job will see the snapshot. Breaks TREE13 and OPS6. The control takes the destination back first.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source
describe "$DATA" 'name = "kestrel"' && node n1 11 "$BOTH"
init && deploy source n1
must at n1 wait >/dev/null
must at source holds retire kestrel >/dev/null
refused() { problems source | grep -q 'was retired'; }
must within 30 refused
! control || must at source takeover kestrel >/dev/null

LIMIT=40 at source snapshot --wait >"$W/said" 2>&1
[ $? != 124 ] || bug "snapshot --wait hasn't returned after 40 s, and said only: $(cat "$W/said")"
held "it returned: $(cat "$W/said")"
