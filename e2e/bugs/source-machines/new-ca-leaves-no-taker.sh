#!/bin/bash
# To replace the CA, run `init` with a new `--dir`, copy the files everywhere and restart every daemon (security.md, OPS12).
# That is done to a source of two machines. Snapshots must go on. In the control all restart with the same CA.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../operator/common.bash"
btrfs_source
echo 1 >"$DATA/version"
describe_team && node n1 11 "$BOTH" && node s2 12 "$STORE" && worker w1
site_snapshot 1
ALL=(source source2 n1 s2 w1)
init && deploy "${ALL[@]}"
must within 20 at source handover --first >/dev/null 2>&1
must at w1 wait >/dev/null
must settle n1

control || { DEPLOYMENT=$W/deployment2 && init; }
stop "${ALL[@]}" && deploy "${ALL[@]}"
# A fix may add this step to the manual.
control || ! grep 'CA lasts' docs/security.md | grep -q handover || must within 20 at source handover --first >/dev/null 2>&1
echo 2 >"$DATA/version" && site_snapshot 2
LIMIT=20 within 45 snapshot 2>/dev/null || bug "no snapshot comes any more, and status says: $(problems source | head -n 1)"
held "snapshots go on"
