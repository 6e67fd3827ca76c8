#!/bin/bash
# source.dir is lost, and the site is restored from backups, so for a pin lifetime the source keeps a hold that its catalog doesn't know.
# A store has a block of a version that is no longer held. `verify --contents` waits on that for as long. Breaks OPS9.
# In the control the site isn't restored.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../recovery/common.bash"
btrfs_source
echo 1 >"$DATA/version"
up --source "btrfs:$DATA" --catalogs 1 --stores 1 --rtt 2ms
must job 0 -- cat "$W/at/version" >/dev/null
publish 2
must within 60 is source '[.[].number] == [2]' holds
must view long 0 --pin long
sleep 15 # The site drops the tree that it no longer needs.
back_up catalog-0 store-0
publish 3

each wipe source
control || restore catalog-0 store-0
each start source
control || each start catalog-0 store-0
must within 90 is catalog-0 '.head.number >= 4' status
said=$(LIMIT=100 on catalog-0 verify --contents 2>&1) || bug "in 100 s, verify said only: $said"
[[ $said == *"not compared"* ]] || broken "the store has no old version: $said"
held "verify ended: ${said//$'\n'/ }"
