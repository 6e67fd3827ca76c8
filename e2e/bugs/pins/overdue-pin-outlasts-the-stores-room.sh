#!/bin/bash
# An evacuated pin is overdue, since no worker has called after a restart. It must stay while the stores have room for
# what it needs, and end once they have none, so that the source can release its hold. The control writes too little to fill them.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../recovery/common.bash"
btrfs_source 1G
write() { head -c "$2" /dev/urandom >"$DATA/$1"; }
write first 4M && write second 4M && write large 100M
up --source "btrfs:$DATA" --catalogs 1 --stores 1 --workers 1 --rtt 2ms --hold-budget 1MB --store-capacity 64MiB --pin-lifetime 10s
must view job 0 --pin train
holds_only() { is source "[.[].number] == [$1]" holds; }
write first 4M && publish 2
must within 90 holds_only 2

each kill worker-0 catalog-0
each start catalog-0
overdue() { is catalog-0 'any(.. | objects; .name == "train" and .overdue)' pins; }
within 60 overdue || bug "the pin isn't overdue: $(on catalog-0 pins)"
write second 4M && publish 3
must within 90 holds_only 3
overdue || bug "the pin ended while the stores had room"
! control || held "the pin stays while the stores have room"

write large 100M && publish 4
within 90 holds_only 4 || bug "the overdue pin keeps a hold that the stores have no room for"
! overdue || broken "the stores had room"
held "the pin ended when its room was needed"
