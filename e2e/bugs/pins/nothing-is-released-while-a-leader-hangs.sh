#!/bin/bash
# The leader's disk hangs, and a second node leads. The first goes on calling the source, which releases
# no snapshot while it does. Breaks HOLD1 and PIN17. In the control it is a follower.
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
must within 30 eval '[ -n "$(shown 0)" ]'
for version in 3 4 5; do publish $version; done
within 45 is source 'length == 1' holds ||
	bug "with no pin, the source holds $(on source holds --json | jq -c 'map(.number)'): $(on source status --json | jq -r '.problems[].what')"
held "the source holds only the head"
