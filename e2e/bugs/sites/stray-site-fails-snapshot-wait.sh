#!/bin/bash
# A destination of another source calls this one by mistake, and is switched off. A minute later status names no problem, and
# yet every `snapshot --wait` fails for that destination, until the source restarts. Breaks TREE13, OPS1, CAT18.
# In the control it never calls.
# shellcheck disable=SC2119,SC2317
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/faults.bash"
up --source synthetic:1K --catalogs 1 --stores 1 --workers 1 --rtt 2ms
# The stray is a copy of this site's node from when it had another source.
must stop catalog-0
must cp -a "$LAB/data/catalog-0" "$W/stray"
sed -e "s|^dir = .*|dir = '$W/stray'|" -e "/^\[destination\]/a name = 'trial'" "$LAB/catalog-0.toml" >"$LAB/stray.toml"
for who in source catalog-0 store-0 worker-0; do must lab wipe $who; done
rm -rf "$LAB/data/source/driver"
must sed -i 's/^seed = .*/seed = 7/' "$LAB/source.toml"
must lab start source
must on source snapshot >/dev/null
if ! control; then
	start_by_hand stray node
	refused() { [[ $(problems source) == *trial* ]]; }
	must within 30 refused
	must stop stray
fi
for who in catalog-0 store-0 worker-0; do must lab start $who; done
must within 30 head_is 1
well() { [ -z "$(problems source)" ]; }
must within 90 well

said=$(snap 2>&1) || bug "status names no problem, but snapshot --wait failed: $said"
held "snapshot --wait returned"
