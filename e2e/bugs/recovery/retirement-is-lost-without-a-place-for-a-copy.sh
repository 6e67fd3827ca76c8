#!/bin/bash
# As lost-state-forgets-an-unheard-retirement, with a source that can't write beside its snapshots, and whose machine is
# set up anew. The retired site is served without a takeover. Breaks HOLD14. In the control only source.dir is lost.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source-holds/common.bash"
copies_source
fill "$DATA/f" && publish 1001
read_only_copies
small_up --source "directory:$W/read-only/*" --stores 1
must lab kill catalog-0
must on source holds retire destination >/dev/null

must lab wipe source
control || rm -f "$LAB"/source.toml.* # Only the config itself is installed again.
fill "$DATA/later" && publish 1002
must lab start source
must lab start catalog-0
answered() { head_is 2 || [[ $(problems catalog-0) == *"was retired"* ]]; }
within 60 answered || broken "the site was neither served nor refused"
! head_is 2 || bug "the retired site got snapshot $(head_number)"
held "the retired site was refused"
