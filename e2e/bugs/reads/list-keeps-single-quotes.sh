#!/bin/bash
# A line of a list that names nothing is tried again without its outer quotes (WARM4, docs/internals/views.md). That fails for single quotes, in which `ls` shows
# a name with a space, and Python prints a string. The control has double quotes.
. "$(dirname "$0")/../lib.sh"
btrfs_source 300M
echo text >"$DATA/run 1.csv"
up --source "btrfs:$DATA" --catalogs 1 --stores 1 --workers 1 --rtt 5ms
ls --quoting-style="$(control && echo c || echo shell-escape)" "$DATA" >"$W/list"
said=$(on worker-0 warm --from "$W/list" 2>&1) || bug "$(head -n 1 <<<"$said")"
held "$said"
