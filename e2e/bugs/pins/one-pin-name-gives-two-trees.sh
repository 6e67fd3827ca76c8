#!/bin/bash
# A job names its pin while the link is cut. Its worker pauses, and the only catalog node and store lose their disks. The
# job's second worker then gets a newer tree under that name. The control's link stays up, so the source learns the name.
# Cause: no copy of the name (internal/meta/control/names.go) is left but the paused worker's, and an unknown name counts as new.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/deployed.bash"
btrfs_source 300M
echo 1 >"$DATA/version"
up --source "btrfs:$DATA" --catalogs 1 --stores 1 --workers 2 --rtt 5ms
must on worker-0 warm version >/dev/null 2>&1
control || must lab link cut >/dev/null
LIMIT=30 view first 0 --pin train 2>"$W/said" || refused "no named pin in the outage: $(last_line "$W/said")"
[ "$(timeout -s KILL 30 cat "$W/first/version")" = 1 ] || broken "the first worker's read"
sleep 3

must lab pause worker-0
must lab wipe catalog-0
must lab wipe store-0
control || must lab link heal >/dev/null
background lab start store-0
must lab start catalog-0
must wait $!
echo 2 >"$DATA/version"
LIMIT=60 snap >/dev/null 2>&1 || refused "no new snapshot is applied while the worker is away"
got=$(LIMIT=40 on worker-1 run --at "$W/at" --pin train -- cat "$W/at/version" 2>"$W/said")
lab resume worker-0
[ "$got" != 2 ] || bug "under the pin name 'train', the first worker read version 1 and the second read version 2"
held "the second worker ${got:+read version $got}$(last_line "$W/said")"
