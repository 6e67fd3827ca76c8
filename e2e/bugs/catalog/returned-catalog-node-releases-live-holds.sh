#!/bin/bash
# A site's only catalog node is replaced by an empty one at another address, and the old machine then boots again. Both lead, under one
# site's id. The old one learns the pins from the stores, hears no renewals, and lets them lapse. On its word the source releases
# a snapshot that a running job has. Breaks PIN1, PIN9, HOLD1. In the control the old machine stays off.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../history/common.bash"
btrfs_source
up --source "btrfs:$DATA" --catalogs 1 --workers 1 --rtt 2ms --pin-lifetime 15s
start() { background "$FARSNAP" node --config "$1" >>"$LAB/logs/${1##*/}.log" 2>&1; }
fill() { head -c 300K /dev/urandom >"$DATA/file"; }

each kill catalog-0 $STORES worker-0
sed '/^\[status\]/,$d' "$LAB/catalog-0.toml" >"$W/old.toml"
for address in $(sed -n "s/^[a-z_]*listen = '\(.*\)'/\1/p" "$W/old.toml"); do
	must sed -i "s/$address/${address%:*}:$((${address#*:} + 200))/" "$LAB"/*.toml
done
must sed -i "s|data/catalog-0|data/new|" "$LAB/catalog-0.toml"
start "$LAB/catalog-0.toml"
each start $STORES worker-0
publish 2
control || start "$W/old.toml"
sleep 10

fill && cp "$DATA/file" "$W/expected" && publish 3
must view job 0 --pin job
fill && publish 4
within 60 is source 'all(.number != 3)' holds
is worker-0 'any(.name == "job")' pins || broken "the pin has ended"
said=$(timeout -s KILL 30 cmp "$W/job/file" "$W/expected" 2>&1) || bug "the pin lives, but its snapshot was released, and its read gave: ${said:-no answer in 30 s}"
held "the pin's file reads"
