#!/bin/bash
# A retirement costs no hydrated block, and full heirs evict only while the source answers. Here `copies` is 1, the stores are nearly
# full, a rule of `keep` exists, and the link is down. `retire` says that it waits, but the heirs have already evicted only copies
# to take the rule's files. The control has the same files warmed, without a rule. Breaks STORE9.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../stores/common.bash"
btrfs_source 1G
fill "$DATA/env" 72 1M
fill "$DATA/data" 185 1M
up --source "btrfs:$DATA" --catalogs 1 --stores 3 --copies 1 --store-capacity 100MiB --rtt 2ms
if control; then must on worker-0 warm env; else must on worker-0 keep --wait env; fi >/dev/null 2>&1
must on worker-0 warm data >/dev/null 2>&1
must settle
[ "$(cold_kb data)" = 0 ] || broken "the data doesn't fit"

must lab link cut
sleep 8
LIMIT=25 on catalog-0 retire store-2 >"$W/said" 2>&1
cold=$(cold_kb data) || broken "estimate"
[ "$cold" = 0 ] || bug "$cold KiB of hydrated files was evicted in the outage, while \`retire\` said: $(grep -m 1 "can.t retire" "$W/said" | cut -c1-200)"
held "nothing was evicted"
