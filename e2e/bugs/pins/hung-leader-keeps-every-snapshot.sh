#!/bin/bash
# The leader's disk hangs for a minute, and is mended. The source takes the old and the new leader for two copies of the site,
# and releases no snapshot until it is restarted. Breaks HOLD1 and PIN17. In the control a follower's disk hangs.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../recovery/common.bash"
btrfs_source 300M
echo 1 >"$DATA/version"
up --source "btrfs:$DATA" --rtt 2ms --workers 1 --stores 1 --pin-lifetime 10s
for who in $CATALOGS; do own_disk "$who" 1G && must within 60 sound; done
publish 2
must within 60 is source 'length == 1' holds
if control; then role=follower; else role=leader; fi
hung=$(on worker-0 status --json | jq -r "first(.nodes[] | select(.state == \"$role\") | .name)")
on_exit "fsfreeze -u $LAB/data/$hung"
must fsfreeze -f "$LAB/data/$hung"
sleep 60
must fsfreeze -u "$LAB/data/$hung"
must within 60 sound
for version in 3 4 5; do publish $version; done
within 45 is source 'length == 1' holds ||
	bug "with no pin and all nodes well, the source holds $(on source holds --json | jq -c 'map(.number)'): $(on source status --json | jq -r '.problems[].what')"
held "the source holds only the head"
