#!/bin/bash
# Kept files stay until their rule goes, and a list's rule is named after its file (KEEP1, KEEP3). A script keeps two lists, each as `--from /dev/fd/3 3<LIST`.
# Both rules are named after the descriptor, so the second silently replaces the first. The control gives each as /dev/stdin.
. "$(dirname "$0")/../lib.sh"
btrfs_source 300M
for name in env eval; do
	head -c 1M /dev/urandom >"$DATA/$name"
	echo "/$name" >"$W/$name.txt"
done
up --source "btrfs:$DATA" --catalogs 1 --stores 1 --workers 1 --rtt 5ms
for name in env eval; do
	must on worker-0 keep --wait --from "$(control && echo /dev/stdin || echo /dev/fd/3)" <"$W/$name.txt" 3<&0 >/dev/null
done
must on worker-0 evict / >/dev/null 2>&1
missing=$(on worker-0 estimate --json /env | jq .missing_bytes)
[ "$missing" = 0 ] || bug "$missing bytes of the first list were evicted; the rules are $(on worker-0 keep --list --json | jq -c '[.rules[].name]')"
held "both lists are kept"
