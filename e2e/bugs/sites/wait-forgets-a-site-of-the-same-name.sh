#!/bin/bash
# Two sites have the default destination.name, and one is silent for 15 s. `snapshot --wait` then succeeds without it, and that
# site's new jobs read the old file. With two names it waits. Breaks TREE13.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source-holds/common.bash"
btrfs_source
echo old >"$DATA/version"
small_up --source "btrfs:$DATA" --stores 1
second_site "$(! control || echo second)"
must within 60 head_is 1 worker-b
read_b() { LIMIT=40 on worker-b run --at "$W/at" -- cat "$W/at/version"; }
must within 60 read_b >/dev/null
must snap >/dev/null

# Only the second site loses its way to the source.
kill -9 "$(pid catalog-b)"
link=$(sed -n "s/^source = '\(.*\)'/\1/p" "$LAB/catalog-b.toml")
sed -i "s/^source = .*/source = '${link%:*}:$((${link#*:} + 300))'/" "$LAB/catalog-b.toml"
sleep 1
start_b catalog-b node
echo new >"$DATA/version"
said=$(LIMIT=45 snap 2>&1) || held "the command waited for both sites"
got=$(read_b 2>&1)
[ "$got" = new ] || bug "the command succeeded with '$said', and a new job at the second site reads '$got'"
held "both sites have the snapshot"
