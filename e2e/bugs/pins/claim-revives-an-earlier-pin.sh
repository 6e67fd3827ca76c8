#!/bin/bash
# A name is ended and made again after the backup. Its owner's claim after the restore must not give the job the earlier tree.
# The control leaves the name on its first pin, which the claim must then bring back.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../recovery/common.bash"
btrfs_source 300M
up --source "btrfs:$DATA" --catalogs 1 --stores 1 --rtt 2ms
must on worker-0 pin train >/dev/null
back_up catalog-0 store-0
publish 2
control || { must on worker-0 unpin train && must on worker-0 pin train; } >/dev/null
had=$(shown 0 --pin train)
each wipe worker-0
restore catalog-0 store-0
each start catalog-0 store-0

# The first form says no snapshot, and so must claim nothing.
on worker-1 pin --claim train >/dev/null 2>&1
said=$(on worker-1 pin train --claim "$had" 2>&1)
got=$(shown 1 --pin train)
if control; then
	[ "$got" = "$had" ] || bug "the claim didn't bring the pin back: $said"
	held "the claim brought the pin back"
fi
[ -z "$got" ] || bug "the job had snapshot $had, and gets $got after the claim"
grep -q 'snapshot 1' <<<"$said" || bug "the refusal doesn't say what the backup has: $said"
held "the claim was refused"
