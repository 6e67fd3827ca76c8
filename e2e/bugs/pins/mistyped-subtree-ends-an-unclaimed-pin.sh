#!/bin/bash
# After a restore of all nodes, `pin --afresh` fails for a mistyped subtree. The name's unclaimed pin must still be there to claim.
# The control leaves that command out.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../recovery/common.bash"
btrfs_source 300M
mkdir "$DATA/old" "$DATA/new"
up --source "btrfs:$DATA" --catalogs 1 --stores 1 --rtt 2ms
must on worker-0 pin train --subtree old >/dev/null
must on worker-0 pin other >/dev/null
back_up catalog-0 store-0
restore catalog-0 store-0
each start catalog-0 store-0
rmdir "$DATA/old"
publish 2

control || ! on worker-0 pin --afresh train --subtree typo 2>/dev/null || bug "the subtree isn't refused"
said=$(on worker-0 pin train --claim 1 --subtree old 2>&1) || bug "the command that failed has ended the pin: $said"
said=$(on worker-0 pin --afresh train --subtree old 2>&1) || bug "--afresh doesn't join a live pin whose subtree the head lacks: $said"
must on worker-0 unpin other
said=$(on worker-0 pin --afresh other --subtree new 2>&1) || bug "--afresh refuses a good subtree: $said"
got="$(shown 1 --pin train), $(shown 1 --pin other)"
[ "$got" = "1, 2" ] || bug "the claimed pin and the new one give snapshots $got"
held "the pin was left to claim"
