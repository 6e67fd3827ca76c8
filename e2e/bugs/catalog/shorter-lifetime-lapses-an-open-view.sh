#!/bin/bash
# "An agent renews a pin while it has a view of it" (docs/pins.md, PIN1, CHECK7). The operator lowers `pin_lifetime` from 24 h to 10 s, and restarts the catalog nodes
# one by one. The new leader applies that at once, but the agent sits out the 30 s that it chose before. In the control the site has had 10 s from the start.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/restores.bash"
copies_source
fill "$DATA/file" && cp "$DATA/file" "$W/expected" && copy 1
control && before=10s || before=24h
up --source "directory:$COPIES/*" --catalogs 3 --stores 2 --workers 1 --rtt 2ms --pin-lifetime $before
leader() { on worker-0 status --json | jq -er '.nodes[] | select(.state == "leader") | .name'; }
lower() { reconfigure "$1" -e "s/^pin_lifetime.*/pin_lifetime = '10s'/" && must within 60 sound; }
last=$(leader) || broken "no leader"
for who in catalog-{0,1,2}; do [ "$who" = "$last" ] || lower "$who"; done

each kill worker-0 && each start worker-0 # So its next renewal is over 22 s away.
must view job 0 --pin job
fill "$DATA/file" && copy 2 && must snap >/dev/null
lower "$last"
if within 35 released 1; then rm -r "${COPIES:?}/1"; fi
reads "$W/job/file" "$W/expected" || bug "the catalog nodes log $(cat "$LAB"/logs/catalog-* | grep -c 'a pin lapsed') lapsed pin, and its open view got: $WHY"
held "the pin outlasted the change"
