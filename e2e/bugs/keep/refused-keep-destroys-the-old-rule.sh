#!/bin/bash
# A rule that doesn't fit is refused, and a kept file isn't evicted. A user runs `keep` again under a rule's name,
# with one path too many. It fails with "made no new rule", but the old rule is gone and its files lose their
# protection. In the control the refused rule has another name.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/rules.bash"
btrfs_source 1G
fill "$DATA/env" 10 1M && fill "$DATA/big" 20 10M
up --source "btrfs:$DATA" --store-capacity 256MB --catalogs 1 --workers 1 --rtt 2ms 2>/dev/null
must as 1001 worker-0 keep --wait --name startup env >/dev/null

said=$(as 1001 worker-0 keep --name "$(control && echo other || echo startup)" env big 2>&1) && broken "a rule that is too large was taken"
[[ $said = *"of the stores is left"* ]] || broken "it failed for another reason: $said"
as 1001 worker-0 keep --list --wait >/dev/null 2>&1
state=$(state_of startup)
must on worker-0 evict env >/dev/null 2>&1
cold=$(missing env)
[ "$state" = kept ] && [ "$cold" = 0 ] || bug "keep said '${said:9:16}', but the old rule is now ${state:-gone}, and evict took $cold bytes of its files"
held "the old rule still keeps its files"
