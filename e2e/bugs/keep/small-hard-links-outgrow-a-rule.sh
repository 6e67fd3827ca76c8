#!/bin/bash
# Only a rule that doesn't fit is refused (KEEP4). Ten environments share 5 MB of small files by hard links, and are taken for 50 MB.
# In the control the files are large.
. "$(dirname "$0")/../lib.sh"
btrfs_source
mkdir -p "$DATA/envs/0"
head -c 5000000 /dev/urandom | split -b "$(control && echo 500000 || echo 50000)" - "$DATA/envs/0/f"
for i in $(seq 9); do must cp -al "$DATA/envs/0" "$DATA/envs/$i"; done
up --source "btrfs:$DATA" --store-capacity 64MB --stores 1 --catalogs 1 --workers 1 --rtt 2ms 2>/dev/null
said=$(on worker-0 keep --wait envs 2>&1 >/dev/null) || bug "with 5 MB in the directory: $said"
held "the rule is kept"
