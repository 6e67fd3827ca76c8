#!/bin/bash
# `unpin --unrenewed` spares pins in use (docs/pins.md, PIN10). The operator lowers `pin_lifetime` from 24 h to 10 s, and has restarted all catalog nodes but the leader.
# That one still adds 60 s to the uptime at once, but the others allow only for their own tick. In the control no node has the new setting.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/restores.bash"
copies_source
fill "$DATA/file" && copy 1
up --source "directory:$COPIES/*" --catalogs 3 --stores 2 --workers 1 --rtt 2ms --pin-lifetime 24h
leader() { on worker-0 status --json | jq -er '.nodes[] | select(.state == "leader") | .name'; }
control && after=24h || after=10s
last=$(leader) || broken "no leader"
must view job 0 --pin job
for who in catalog-{0,1,2}; do
	[ "$who" = "$last" ] || { reconfigure "$who" -e "s/^pin_lifetime.*/pin_lifetime = '$after'/" && must within 60 sound; }
done
sweep() {
	for who in catalog-{0,1,2}; do must on "$who" unpin --all --unrenewed 30s >/dev/null; done
	is worker-0 'length == 0' pins
}
! within 70 sweep || bug "\`unpin --all --unrenewed 30s\` ended the pin of an open view"
held "the pin was spared"
