#!/bin/bash
# A live pin's evacuated files are lost. The catalog node stops while `verify` waits for a store, so nobody checks the pins, and
# `verify` exits with 0. Breaks OPS8. In the control the catalog node stays.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../stores/common.bash"
btrfs_source
fill "$DATA/d" 20 300000
up --source "btrfs:$DATA" --catalogs 1 --stores 2 --workers 1 --hold-budget 1MB
must on worker-0 pin train >/dev/null
fill "$DATA/d" 20 300000 && must snap >/dev/null
must within 90 released 1
must lab wipe store-0 && must lab wipe store-1
must lab start store-0 && must lab start store-1
finds_the_loss() { [[ $(on catalog-0 verify 2>&1) = *"no store has some files"* ]]; }
must within 90 finds_the_loss

must lab pause store-0 # A large store takes hours.
background on catalog-0 verify >"$W/said" 2>&1
verify=$!
sleep 4
control || lab kill catalog-0
must lab resume store-0
wait $verify && bug "verify exits with 0, though a pin has lost its files"
held "verify says: $(grep evacuated "$W/said" | tr -s ' ')"
