#!/bin/bash
# A site's only catalog node is replaced by one at another address, and the stores list both. The old machine boots with an empty
# disk, and the new one is down for 15 s. The stores turn to the old one for good, so a running job's pin lapses, and its snapshot is
# released. Breaks PIN1 and HOLD1. In the control the old machine has kept its disk.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../recovery/common.bash"
btrfs_source 300M
echo 1 >"$DATA/version"
up --source "btrfs:$DATA" --rtt 2ms --workers 1 --catalogs 1 --pin-lifetime 30s
must view job 0 --pin job
old=$(sed -n "s/^catalogs = \['\(.*\)'\]/\1/p" "$LAB/catalog-0.toml")
new=${old%:*}:7400
each kill catalog-0 $STORES worker-0
sed -e '/^\[status\]/,$d' -e "s|data/catalog-0|data/new|" -e "s/$old/$new/" -e "s/^peer_listen.*/peer_listen = '${old%:*}:7401'/" "$LAB/catalog-0.toml" >"$LAB/new.toml"
sed -i "s/$old/$new/" "$LAB/worker-0.toml"
for who in $STORES; do sed -i "s/'$old'/'$new', &/" "$LAB/$who.toml"; done
start_new() { background "$FARSNAP" node --config "$LAB/new.toml" 2>>"$LAB/logs/new.log"; }
start_new
node=$!
each start $STORES worker-0
publish 2
[ "$(shown 0 --pin job)" = 1 ] || broken "the new node lacks the pin"

control || each wipe catalog-0
background "$FARSNAP" node --config "$LAB/catalog-0.toml" 2>>"$LAB/logs/catalog-0.log"
kill $node
sleep 15
start_new
within 70 is source 'all(.number != 1)' holds
read=$(timeout -s KILL 20 cat "$W/job/version" 2>&1)
[ "$read" = 1 ] || bug "a running job's file gave: ${read:-no answer in 20 s}"
held "the job read its file"
