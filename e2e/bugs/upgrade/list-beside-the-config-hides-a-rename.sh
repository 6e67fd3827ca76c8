#!/bin/bash
# A `directory` source has its config among its plain copies, and no place for a copy of its catalog. A copy is made during the upgrade.
# The source refuses it, since its own lists change the directory around it. Breaks DIR1. In the control the config is elsewhere.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source-holds/common.bash"
. "$(dirname "$0")/../operator/common.bash"
copies_source
if control; then COPIES=$FS/source; else COPIES=$W/etc/source; fi
mkdir -p "$COPIES" "$DATA/source" # By that name, the copies may be inside the tree.
fill "$DATA/f" && publish 1001
use_old
describe_copies "$COPIES" && node n1 11 "$BOTH"
init && deploy source n1
at n1 wait >/dev/null || broken "the first snapshot"
stop source n1

fill "$DATA/f" && publish 1002
must mkdir "$W/kept"
SOURCE_KEYS="catalog_copy = '$W/kept'" upgrade_with_a_place
needs_catalog_copy
start source n1
adopted() { snapshot && [ "$(at n1 status --json | jq .head.number)" -gt 1 ]; }
within 15 adopted 2>/dev/null || bug "the whole copy isn't adopted: $(problems source | sed "s|$W/||g" | cut -c1-140)"
! compgen -G "$W/etc/source/farsnap.toml.*" || bug "the source wrote beside its config"
held "the copy was adopted"
