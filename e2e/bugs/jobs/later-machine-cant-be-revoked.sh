#!/bin/bash
# The deployment is backed up after `init`, a worker is added, and the backup is restored. `cert revoke` then refuses that name,
# though security.md says that it revokes even certificates that a restored deployment doesn't know. Breaks SEC15.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../operator/common.bash"
btrfs_source
echo secret >"$DATA/notes"
describe "$DATA" && node n1 11 "$BOTH" && worker w1
init && must cp -a "$W/deployment" "$W/backup"
worker w2 && init --overwrite
deploy source n1 w1 w2
must at w1 wait >/dev/null
reads() { [ "$(LIMIT=10 at "$1" run --at "$W/at" -- cat "$W/at/notes" 2>/dev/null)" = secret ]; }
must reads w2

control || { rm -r "$W/deployment" && mv "$W/backup" "$W/deployment"; }
said=$(cert revoke w2 2>&1)
for m in source n1 w1; do must cp "$W/deployment/ca/revoked.crl" "$W/etc/$m/"; done
sleep 6
must reads w1
! reads w2 || bug "w2 still reads, and revoke said: ${said//$W\//}"
held "the revoked worker is kept out"
