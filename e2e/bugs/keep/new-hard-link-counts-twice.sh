#!/bin/bash
# Hard links to a large file count once against a rule's room. A kept checkpoint gets a second name, which sorts before its first. The rule
# counts it twice, turns unfit, and fetches no new file. In the control the new name sorts last.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/rules.bash"
btrfs_source 1G
mkdir "$DATA/model" && head -c 60M /dev/urandom >"$DATA/model/epoch-9"
up --source "btrfs:$DATA" --store-capacity 256MB --stores 1 --catalogs 1 --workers 1 --rtt 2ms 2>/dev/null
must on worker-0 keep --wait model >/dev/null
must ln "$DATA/model/epoch-9" "$DATA/model/$(control && echo latest || echo best)"
echo new >"$DATA/model/settings" && must snap >/dev/null
said=$(on worker-0 keep --list --wait 2>&1 >/dev/null) || bug "with 60 MiB in the directory: $said"
held "the rule is still kept"
