#!/bin/bash
# A `directory` source's only destination is retired while it is down, and then source.dir is lost. The site returns, and is served
# without a takeover. Breaks HOLD14. In the control the source only restarts.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source-holds/common.bash"
copies_source
fill "$DATA/f" && publish 1001
small_up --source "directory:$COPIES/*" --stores 1
must lab kill catalog-0
must on source holds retire destination >/dev/null

if control; then must lab kill source; else must lab wipe source; fi
fill "$DATA/later" && publish 1002
must lab start source
must lab start catalog-0
answered() { head_is 2 || [[ $(problems catalog-0) == *"was retired"* ]]; }
within 60 answered || broken "the site was neither served nor refused"
! head_is 2 || bug "the retired site got snapshot $(head_number)"
held "the retired site was refused"
