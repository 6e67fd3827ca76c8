#!/bin/bash
# A worker is revoked, and the deployment's directory is later restored from a backup. `cert renew` then certifies the revoked key again,
# and daemons that have the revocation accept it. Breaks "No later list undoes that" in security.md. The control restores nothing.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source
echo secret >"$DATA/file"
describe "$DATA" && node n1 11 "$BOTH" && worker w1 && worker w2
init && must cp -a "$W/deployment" "$W/backup"
deploy source n1 && copy w1 w2
must at n1 wait >/dev/null
answered() { [ "$(LIMIT=15 at "$1" status --json 2>/dev/null | jq 'any(.nodes[]?; .state == "leader")')" = true ]; }
must within 30 answered w2

must cert revoke w2 >/dev/null
for m in source n1; do must cp "$W/deployment/ca/revoked.crl" "$W/etc/$m/"; done
refused() { ! answered w2; }
must within 30 refused
control || { rm -r "$W/deployment" && mv "$W/backup" "$W/deployment"; }
must cert renew >/dev/null
for m in source n1 w1 w2; do must cp "$W/deployment/machines/$m/machine.crt" "$W/etc/$m/"; done
sleep 6
must within 30 answered w1
refused || bug "the node answers the revoked key again"
held "the revoked key stays refused"
