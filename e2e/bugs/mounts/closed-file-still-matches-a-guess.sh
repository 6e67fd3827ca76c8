#!/bin/bash
# A public file crosses the link, and its owner then closes it. Another user's right guess at its contents mustn't be
# referred to it, or it would read faster than a wrong one. In the control it is closed from the start.
. "$(dirname "$0")/../lib.sh"
btrfs_source 1G
head -c 5000 /dev/urandom | tee "$DATA/secret" >"$DATA/guess"
chown 1001 "$DATA/secret" && chown 1002 "$DATA/guess" && chmod 644 "$DATA"/*
! control || chmod 600 "$DATA/secret"
up --source "btrfs:$DATA" --catalogs 1 --stores 1 --workers 1
must view old 0
must cmp "$W/old/secret" "$DATA/secret"
chmod 600 "$DATA/secret"
must snap >/dev/null
must view new 0
must cmp "$W/new/guess" "$DATA/guess"
referred=$(on source status --json | jq -e '[.. | .referred_bytes? | numbers] | max // 0') || broken status
[ "$referred" = 0 ] || bug "$referred bytes of the guess were taken from the closed file"
held "the guess crossed the link"
