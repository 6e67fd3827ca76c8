#!/bin/bash
# A site's only catalog node is replaced by one at another address, and the stores list both. The old one boots, and lets
# the pins lapse. The source keeps their holds while both call. Once the new one is silent for 7 s, it believes the old one,
# and a running job's changed files give EIO. Breaks PIN1, HOLD1.
#   CONTROL=1   the new node doesn't hang
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../recovery/common.bash"
btrfs_source
echo 1 >"$DATA/version"
up --source "btrfs:$DATA" --rtt 2ms --workers 1 --catalogs 1 --pin-lifetime 10s
must view job 0 --pin job
sleep 6
old=$(sed -n "s/^catalogs = \['\(.*\)'\]/\1/p" "$LAB/catalog-0.toml")
new=${old%:*}:7400
each kill catalog-0 $STORES worker-0
sed -e '/^\[status\]/,$d' -e "s|data/catalog-0|data/new|" -e "s/$old/$new/" -e "s/^peer_listen.*/peer_listen = '${old%:*}:7401'/" "$LAB/catalog-0.toml" >"$LAB/new.toml"
sed -i "s/$old/$new/" "$LAB/worker-0.toml"
for who in $STORES; do sed -i "s/'$old'/'$new', &/" "$LAB/$who.toml"; done
background "$FARSNAP" node --config "$LAB/new.toml" 2>"$LAB/logs/new.log"
node=$!
each start $STORES worker-0
publish 2
background "$FARSNAP" node --config "$LAB/catalog-0.toml" 2>>"$LAB/logs/catalog-0.log"
sleep 35
is source 'any(.number == 1)' holds || bug "the hold went while both nodes ran"
control || kill -STOP $node
sleep 15
kill -CONT $node
sleep 5
read=$(timeout -s KILL 20 cat "$W/job/version" 2>&1)
[ "$read" = 1 ] || bug "a live pin's file gave: $read"
held "the job read its file"
