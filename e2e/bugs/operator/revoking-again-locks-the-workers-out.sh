#!/bin/bash
# The workers' key is replaced as security.md says, and the deployment's directory is later restored from a backup. The next list
# lacks that revocation, and `status` says to run `farsnap cert revoke` again. That revokes the key in use, on every worker, and no
# list can undo it. Breaks OPS1 and SEC16. The control restores nothing.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source
files "$DATA/d" 5
describe "$DATA" && node n1 11 "$BOTH" && worker w1 && worker w2
init && must cp -a "$W/deployment" "$W/backup"
deploy source n1 w1
must at w1 wait >/dev/null
must mount_at job w1
hand_out() { for m in source n1 w1; do must cp "$W/deployment/ca/revoked.crl" "$W/etc/$m/"; done && sleep 6; }

must cert issue w1 >/dev/null && copy w1 && sleep 6
must cert revoke --superseded w1 >/dev/null && hand_out
control || { rm -r "$W/deployment" && mv "$W/backup" "$W/deployment"; }
must cert revoke w2 >/dev/null && hand_out
must within 30 at w1 run --at "$W/at" -- true

# The operator does what the remedy says, for the name that the problem gives.
said=$(problems n1 | grep -m1 'revocation of "w1"')
if [[ $said = *'cert revoke --superseded'* ]]; then
	cert revoke --superseded w1 >/dev/null && hand_out
elif [[ $said = *'cert revoke'* ]]; then
	cert revoke w1 >/dev/null && hand_out
elif [[ $said =~ append\ ([^ ]+)\ to ]]; then
	must cat "${BASH_REMATCH[1]}" >>"$W/deployment/ca/revoked.crl" && hand_out
	! problems n1 | grep 'revocation of "w1"' || bug "the remedy doesn't end the problem"
else
	control || broken "status gives no remedy that this script knows: $said"
fi
[ "$(sums "$W/job")" = "$(sums "$DATA")" ] || bug "a running job's reads hang, since its worker is revoked. Status had said: ${said//$W\//}"
held "the worker's key in use stays valid"
