#!/bin/bash
# The deployment is backed up after `init`, as the manual says. The certificates are renewed, and later the backup is restored.
# `cert revoke` then succeeds, and `cert list` says revoked, but the machine goes on reading with the same key. Breaks SEC15.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source
echo secret >"$DATA/notes"
describe "$DATA" && node n1 11 "$BOTH" && worker w1 && worker w2
init && must cp -a "$W/deployment" "$W/backup"
must cert renew >/dev/null
deploy source n1 w1 w2
must at w1 wait >/dev/null
reads() { [ "$(LIMIT=10 at "$1" run --at "$W/at" -- cat "$W/at/notes" 2>/dev/null)" = secret ]; }
must reads w2

control || { rm -r "$W/deployment" && mv "$W/backup" "$W/deployment"; }
said=$(cert revoke w2 2>&1) || held "the revocation is refused: $said"
for m in source n1 w1; do must cp "$W/deployment/ca/revoked.crl" "$W/etc/$m/"; done
stop w2 && start w2
sleep 6
must reads w1
! reads w2 || bug "w2 starts a job and reads, though cert list has revoked = $(cert list --json | jq '.[] | select(.name == "w2") | .revoked'), and revoke said: $(head -n 1 <<<"${said//$W\//}")"
held "the revoked worker is kept out"
