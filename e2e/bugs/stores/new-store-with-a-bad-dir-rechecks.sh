#!/bin/bash
# Only a site that an earlier release has filled is rechecked (UP7). A new store with a mistyped entry of node.store.dirs shows as
# `rechecking` for good. In the control both entries are right.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source
mkdir "$W/d1" "$W/d2"
up --source "btrfs:$DATA" --catalogs 1 --stores 2 --workers 1 --disks 2 --rtt 2ms
must lab wipe store-0
must sed -i "s#^dirs = .*#dirs = ['$W/d1', '$W/$(control && echo d2 || echo d22)']#" "$LAB/store-0.toml"
must lab start store-0
must within 60 disks_are store-0 serving "$(control && echo serving || echo failed)"
within 60 settled || bug "the new store is $(report '.nodes[] | select(.name == "store-0") | .state'): $(problems)"
held "the new store serves"
