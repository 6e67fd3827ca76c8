#!/bin/bash
# The new `doctor`, run before an upgrade, "names the steps that your configs and disks need" (CHANGELOG.md). At a sound site of d25255d with
# three stores, it says that the site has one, and advises accept_one_copy, which lets evacuated data have a single copy.
# Cause: d25255d has no ReadSite, so siteOf (doctor/network.go) gives nil, and placement takes that for a site with no other store.
# In the control the site is upgraded first.
#   FARSNAP_OLD=PATH   d25255d, already built
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../operator/common.bash"
use_release d25255d
btrfs_source 500M
files "$DATA/d" 3
describe "$DATA" && node c1 11 "$CATALOG" && node s1 21 "$STORE" && node s2 22 "$STORE" && node s3 23 "$STORE" && worker w1
init && deploy source c1 s1 s2 s3
three() { at c1 status --json 2>/dev/null | jq '[.nodes[] | select(.role == "store" and .state == "serving")] | length' | grep -qx 3; }
must within 120 three
if control; then
	stop source c1 s1 s2 s3
	FARSNAP=$TESTED
	start source c1 s1 s2 s3
	must within 120 three
fi
FARSNAP=$TESTED at s1 doctor >"$W/said" 2>&1
grep -q 'the catalog at .* answers' "$W/said" || broken "doctor reached no catalog node: $(cat "$W/said")"
! grep -q 'the site has one store' "$W/said" || bug "with three stores serving, doctor says: $(grep -A 1 'the site has one store' "$W/said" | tr -s ' \n' ' ')"
held "doctor doesn't take the site for one with a single store"
