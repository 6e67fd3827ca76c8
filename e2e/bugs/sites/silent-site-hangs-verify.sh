#!/bin/bash
# source.dir is lost while a second site, which pins an old snapshot, is away. The source recovers from the first site, and there
# `verify --contents` waits for as long as the second is away. In the control the second site isn't away.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source-holds/common.bash"
btrfs_source
fill "$DATA/f"
small_up --source "btrfs:$DATA" --stores 1
second_site other
must within 60 head_is 1 worker-b
must on worker-b pin old >/dev/null
fill "$DATA/f" && must snap >/dev/null
must on worker-0 run --at "$W/at" -- cat "$W/at/f" >/dev/null
fill "$DATA/f" && must snap >/dev/null
must within 60 is_released 2
sleep 15 # The first site drops the trees that it no longer needs.

control || kill -STOP "$(pid catalog-b)"
must lab wipe source
must lab start source
must within 90 head_is 4
said=$(LIMIT=40 on catalog-0 verify --contents 2>&1) || [[ $said == *"not compared"* ]] || bug "in 40 s, verify said only: $said"
held "verify ended: $said"
