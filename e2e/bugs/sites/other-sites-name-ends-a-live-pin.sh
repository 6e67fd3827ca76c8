#!/bin/bash
# Two sites share the default destination.name, and a user has a pin `train` at each. source.dir is lost, and the second site's catalog
# node restarts. The source tells it of the first site's pins as if they were its own, so it ends its live pin under a running job.
# Breaks PIN1 and SRC2. In the control the first site's pin has another name.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source-holds/common.bash"
btrfs_source 300M
fill "$DATA/f" && cp "$DATA/f" "$W/expected"
small_up --source "btrfs:$DATA" --stores 1
must snap >/dev/null
second_site ""
must within 90 head_is 2 worker-b

# The first site is down for a while, so it never has the tree of the second's pin, and its own pin is the later.
lab kill catalog-0
next() { must on source snapshot >/dev/null && must within 60 head_is "$1" worker-b; }
next 3 && next 4
must view job b --pin train
fill "$DATA/f" && next 5
must lab start catalog-0
must within 60 head_is 5
if control; then must on worker-0 pin other >/dev/null; else must on worker-0 pin train >/dev/null; fi

kill -9 "$(pid catalog-b)"
lab wipe source && must lab start source
must on source snapshot >/dev/null
sleep 6
start_b catalog-b node
must within 90 head_is 6 worker-b
sleep 3
said=$(on worker-b run --at "$W/at" --pin train -- cmp "$W/at/f" "$W/expected" 2>&1) || bug "nobody ended the pin, and its next step gives: $said"
reads "$W/job/f" "$W/expected" || bug "nobody ended the pin, and its read gave: $WHY"
held "the job reads"
