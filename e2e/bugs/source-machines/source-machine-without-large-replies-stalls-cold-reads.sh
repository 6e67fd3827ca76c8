#!/bin/bash
# With several source machines, cold reads go on within 2 s when one fails, and a reader that is down has no effect on jobs.
# Here one reader's way to the stores drops packets of over 1,500 bytes, as with a wrong MTU. It sends no block, but answers pings,
# so the stores keep giving it fetches, and each waits for a time-out. In the control that way drops every packet.
. "$(dirname "$0")/../helpers/firewall.bash"
. "$(dirname "$0")/../lib.sh"
btrfs_source
for i in $(seq 60); do head -c $((100000 + i)) /dev/urandom >"$DATA/f$i"; done
mkdir "$FS/snapshots"
must btrfs -q subvolume snapshot -r "$DATA" "$FS/snapshots/s1"
up --source "directory:$FS/snapshots/*" --readers 2 --catalogs 1 --stores 2 --workers 1
connected() { [ "$(report source 'sum(m["up"] and m["stores"] == 2 and m["newest_snapshot"] > 0 for m in s["source"]["machines"])')" = 3 ]; }
must within 60 connected

rule="meta length gt 1500 drop"
! control || rule=drop
spoil "tcp dport $(port_in reader-0 advertise)" "$rule"
sleep 10

began=$SECONDS
LIMIT=${WAIT:-90} on worker-0 run --at "$W/at" -- sh -c "cd $W/at; ls | shuf | xargs -n 1 md5sum" >"$W/got" 2>"$W/said"
got=$(wc -l <"$W/got")
[ "$got" = 60 ] || bug "only $got of 60 cold files of 100 KB were read in $((SECONDS - began)) s, though two machines are sound; status has $(problems catalog-0)"
(cd "$DATA" && md5sum --quiet -c "$W/got") || bug "the job got other bytes"
held "all 60 cold files were read in $((SECONDS - began)) s"
