#!/bin/bash
# A hydrated file is copied, appended to, and renamed over itself, as rsync does. No pin holds the old version, but the stores
# still have it, so only the new block may cross. In the control a pin holds it.
. "$(dirname "$0")/../lib.sh"
btrfs_source 1G
head -c 20M /dev/urandom >"$DATA/file" && chmod 644 "$DATA/file"
up --source "btrfs:$DATA" --catalogs 1 --stores 1 --workers 1
! control || must on worker-0 pin old >/dev/null
must on worker-0 warm file >/dev/null
cp -p --reflink=never "$DATA/file" "$DATA/copy" && echo more >>"$DATA/copy" && mv "$DATA/copy" "$DATA/file"
must snap >/dev/null
released() { [ "$(on source holds --json | jq length)" = 1 ]; }
control || must within 30 released
must view new 0
cmp "$W/new/file" "$DATA/file" || bug "the new version has other bytes"
referred=$(on source status --json | jq -e '[.. | .referred_bytes? | numbers] | max // 0') || broken status
[ "$referred" -ge $((20 << 20)) ] || bug "only $referred bytes of 20 MiB were taken from the old version"
held "only the new block crossed"
