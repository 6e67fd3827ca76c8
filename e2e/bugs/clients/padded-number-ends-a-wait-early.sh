#!/bin/bash
# `wait --snapshot 010`, as from `seq -w` or `printf %03d`, succeeds once snapshot 8 is applied. Breaks TREE13.
. "$(dirname "$0")/../lib.sh"
btrfs_source
up --source "btrfs:$DATA" --workers 1 --catalogs 1 --stores 1
for _ in $(seq 2 8); do must snap >/dev/null; done
must on worker-0 wait --snapshot 8 >/dev/null
number=010
! control || number=10

said=$(on worker-0 wait --snapshot $number --timeout 3s 2>&1) && bug "wait --snapshot $number succeeded: $said"
held "$said"
