#!/bin/bash
# A pin is ended while a view of it is open, and the whole site is restored before that view's agent has renewed.
# The agent hands the pin back, which must not open its name. The control only restarts the site.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../recovery/common.bash"
btrfs_source 300M
up --source "btrfs:$DATA" --catalogs 1 --stores 1 --rtt 2ms
back_up catalog-0 store-0
must view late 0 --pin train
each pause worker-0
must on worker-1 unpin train
if control; then each kill catalog-0 store-0; else restore catalog-0 store-0; fi
each resume worker-0
each start catalog-0 store-0
[ -n "$(LIMIT=90 shown 1)" ] || broken "no job starts: $(cat "$W/said")"

within 40 is worker-1 'any(.name == "train" and (.unclaimed | not))' pins
[ -z "$(shown 1 --pin train)" ] || bug "a job joined the pin that had ended"
held "the name stayed ended"
