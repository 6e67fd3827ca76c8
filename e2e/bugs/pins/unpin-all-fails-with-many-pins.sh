#!/bin/bash
# A site may have 160,000 pins, root may have all of them, and `unpin --all` ends them. Root makes 111,000 and runs that
# on a worker. It fails with gRPC's own message, and ends none. The control runs it on the catalog node.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/many.bash"
btrfs_source 1G
up --source "btrfs:$DATA" --workers 1 --catalogs 1 --stores 1 --rtt 2ms
many_pins job- 111000
on "$(control && echo catalog-0 || echo worker-0)" unpin --all >"$W/said" 2>&1
left=$(on catalog-0 pins | grep -c job-)
[ "$left" = 0 ] || bug "$left pins are left: $(tail -n 1 "$W/said")"
held "$(tail -n 1 "$W/said")"
