#!/bin/bash
# A site's only catalog node is replaced by an empty one at another address, and the old machine then boots again. Both lead, under one
# site's id. The old one learns the pins from the stores, hears no renewals, and lets them lapse. On its word the source releases
# a snapshot that a running job has. Breaks PIN1, PIN9, HOLD1. In the control the old machine stays off.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../recovery/common.bash"
. "$(dirname "$0")/replaced.bash"
each kill catalog-0 $STORES worker-0
replace_catalog
publish 2
control || start_node "$W/old.toml"
sleep 10

fill && cp "$DATA/file" "$W/expected" && publish 3
must view job 0 --pin job
fill && publish 4
within 60 is source 'all(.number != 3)' holds
judge_the_pin
