#!/bin/bash
# A rule's files are never evicted, and hydrated contents never wait behind cold ones (KEEP1, WARM8, READ12). With the link cut, a user's rule has 400 MiB to fetch.
# Their next rule is for a hydrated environment. It stays `fetching` while the outage lasts, and its files can be evicted. The control's first rule has 4 MiB.
. "$(dirname "$0")/../lib.sh"
btrfs_source 1G compress=zstd
head -c "$(control && echo 4M || echo 400M)" <(yes) >"$DATA/data"
head -c 1M /dev/urandom >"$DATA/env"
up --source "btrfs:$DATA" --catalogs 1 --stores 1 --workers 1 --rtt 5ms --store-capacity 2GB 2>/dev/null
must on worker-0 warm /env >/dev/null
must lab link cut >/dev/null
must on worker-0 keep /data >/dev/null
sleep 1
must on worker-0 keep /env >/dev/null
state() { on worker-0 keep --list --json | jq -r '.rules[] | select(.name == "/env") | .state'; }
kept() { [ "$(state)" = kept ]; }
within 20 kept
must on worker-0 evict / >/dev/null 2>&1
missing=$(on worker-0 estimate --json /env | jq .missing_bytes)
[ "$missing" = 0 ] || bug "20 s after it was made, the hydrated environment's rule is $(state), and $missing bytes of it were evicted"
held "the environment's rule is $(state), and its files stay"
