#!/bin/bash
# Part of K39. Plain `df` takes a `mount` for a duplicate of the agent's own mount of that view, and leaves it out.
. "$(dirname "$0")/../lib.sh"
btrfs_source
echo one >"$DATA/file"
up --source "btrfs:$DATA" --workers 1 --catalogs 1 --stores 1
must view job 0
# shellcheck disable=SC2046 # A control has one more argument.
timeout -s KILL 60 df -t fuse.farsnap $(control && echo -a) >"$W/listed" 2>/dev/null
grep -q " $W/job$" "$W/listed" || bug "df doesn't list the mount"
held "df lists the mount"
