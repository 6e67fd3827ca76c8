#!/bin/bash
# `evict "{old,$UNSET}/"` drops every hydrated file of the tree. Breaks WARM5: a last slash should only narrow a glob to directories.
# In the control there is no last slash.
. "$(dirname "$0")/../lib.sh"
btrfs_source
for dir in old wanted; do mkdir "$DATA/$dir" && head -c 100000 /dev/urandom >"$DATA/$dir/shard"; done
up --source "btrfs:$DATA" --workers 1 --catalogs 1 --stores 1
must on worker-0 warm / >/dev/null
glob='{old,}/'
! control || glob='{old,}'
said=$(on worker-0 evict "$glob" 2>&1)
[ "$(on worker-0 estimate --json wanted | jq .missing_bytes)" = 0 ] || bug "evict '$glob' dropped another directory too: $said"
held "the other directory stayed hydrated"
