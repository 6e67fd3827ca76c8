#!/bin/bash
# A store that alone can't get blocks from the source leaves that to the others within seconds, and one node's fault stops no job.
# Here one store's way to the source drops packets of over 1,500 bytes, as with a wrong MTU. Its pings still pass, so it keeps its
# share of cold reads, and those wait for as long as the fault lasts. In the control that way drops every packet.
. "$(dirname "$0")/../helpers/firewall.bash"
. "$(dirname "$0")/../lib.sh"
btrfs_source
apart "$DATA" 24
for i in $(seq 24); do head -c 300K /dev/urandom >"$DATA/f$i"; done
up --source "btrfs:$DATA" --catalogs 1 --stores 3 --workers 1
in_group store-0 7001
must within 60 all_serve

rule="meta length gt 1500 drop"
! control || rule=drop
spoil "meta skgid 7001 tcp dport $(port_in store-0 source)" "$rule"
sleep 10

began=$SECONDS
late_status() { sleep 60 && problems catalog-0; }
background late_status >"$W/problems" 2>&1
LIMIT=${WAIT:-90} on worker-0 run --at "$W/at" -- sh -c "cd $W/at; ls | xargs -P 24 -n 1 md5sum" >"$W/got" 2>"$W/said"
got=$(wc -l <"$W/got")
[ "$got" = 24 ] || bug "only $got of 24 cold files were read in $((SECONDS - began)) s, though two stores reach the source; after 60 s, status had $(cat "$W/problems")"
(cd "$DATA" && md5sum --quiet -c "$W/got") || bug "the job got other bytes"
held "all 24 cold files were read in $((SECONDS - began)) s"
