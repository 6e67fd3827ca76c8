#!/bin/bash
# Promise: a pause lasts until `resume`.
# Trigger: a reader is down during `pause`, and takes over. The site then goes back to that one machine. In the control it stays one of several.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
copy a 1
two_machines
must lab kill reader-0
must on source pause >/dev/null
must lab kill source
must lab start reader-0
must on reader-0 handover >/dev/null
must lab kill reader-0
if ! control; then
	sed -i -E '/^ *(peer_)?advertise =/d' "$LAB/reader-0.toml"
	must rm -r "$(find "$W" -type d -name '*-machines')" "$LAB/data/reader-0/machines.json"
fi
must lab start reader-0
said=$(on reader-0 pause 2>&1) || broken "pause: $said"
[[ $said == *"already paused"* ]] || bug "replication went on without \`resume\`"
held "replication is still paused"
