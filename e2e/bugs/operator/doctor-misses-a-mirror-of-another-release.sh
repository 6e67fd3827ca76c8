#!/bin/bash
# "`farsnap doctor` on a node lists the daemons that run another release" (OPS10). A mirror was missed in an upgrade.
# In the control the store was missed instead.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
must go build -ldflags '-X farsnap/internal/base/release.version=0.0.1' -o "$W/other" ./cmd/farsnap
btrfs_source
files "$DATA/d" 5
describe "$DATA" && node c1 11 "$CATALOG" && node m1 12 'mirror = true' && node s1 21 "$STORE" && worker w1
init && deploy source c1 m1 s1 w1
must at w1 wait >/dev/null
if control; then missed=s1; else missed=m1; fi
stop $missed && FARSNAP=$W/other start $missed
must settle c1
must test "$(at c1 status --json | jq -r '.nodes[] | select(.name == "m1").state')" = mirror
at c1 doctor | grep -q 'runs 0\.0\.1' || bug "doctor doesn't list $missed, which runs 0.0.1"
held "doctor lists it"
