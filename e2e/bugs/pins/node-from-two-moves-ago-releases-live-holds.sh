#!/bin/bash
# A site's only catalog node is replaced twice, and the stores list all three addresses. The first machine boots with an empty disk,
# and the third is down for 15 s. The source has forgotten the first address, so it releases a running job's snapshot.
# Breaks PIN1 and HOLD1. In the control the node is replaced once.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../recovery/common.bash"
btrfs_source 300M
echo 1 >"$DATA/version"
up --source "btrfs:$DATA" --rtt 2ms --workers 1 --catalogs 1 --pin-lifetime 30s
must view job 0 --pin job
first=$(sed -n "s/^catalogs = \['\(.*\)'\]/\1/p" "$LAB/catalog-0.toml")
current=$first

start_new() {
	background "$FARSNAP" node --config "$LAB/new.toml" 2>>"$LAB/logs/new.log"
	node=$!
}
# replace PORT VERSION: starts an empty catalog node there, and publishes through it.
replace() {
	local new=${first%:*}:$1
	each kill $STORES worker-0
	sed -e '/^\[status\]/,$d' -e "s|data/catalog-0|data/new-$1|" -e "s/$first/$new/" \
		-e "s/^peer_listen.*/peer_listen = '${first%:*}:$(($1 + 1))'/" "$LAB/catalog-0.toml" >"$LAB/new.toml"
	sed -i "s/$current/$new/" "$LAB/worker-0.toml"
	for who in $STORES; do sed -i "s/'$current'/'$new', &/" "$LAB/$who.toml"; done
	current=$new
	start_new
	each start $STORES worker-0
	publish "$2"
	[ "$(shown 0 --pin job)" = 1 ] || broken "the new node lacks the pin"
}
each kill catalog-0
replace 7400 2
if ! control; then
	kill $node && wait $node
	replace 7402 3
fi

each wipe catalog-0
background "$FARSNAP" node --config "$LAB/catalog-0.toml" 2>>"$LAB/logs/catalog-0.log"
kill $node
sleep 15
start_new
within 70 is source 'all(.number != 1)' holds
read=$(timeout -s KILL 20 cat "$W/job/version" 2>&1)
[ "$read" = 1 ] || bug "a running job's file gave: ${read:-no answer in 20 s}"
held "the job read its file"
