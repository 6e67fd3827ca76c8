#!/bin/bash
# `status` names a revocation list that lacks something (SEC10). A node loses a role, so `init` revokes its earlier certificate.
# A list from before that is then copied to another node, as after a restore of `deployment`. Once any name has been revoked,
# `status` says nothing, and machines that get only that list accept the dropped role. In the control no name was ever revoked.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
layout() { describe "$DATA" && node n1 11 "$BOTH" && node n2 12 "$1" && worker w1 && worker w2; }
layout "$STORE"$'\nmirror = true' && init
control || must cert revoke w2 >/dev/null
must cp "$W/deployment/ca/revoked.crl" "$W/earlier.crl"
layout "$STORE" && init --overwrite
cmp -s "$W/deployment/ca/revoked.crl" "$W/earlier.crl" && broken "init revoked nothing"
deploy source n1 n2 w1
must at w1 wait >/dev/null
must settle n1
must within 30 test -s "$W/var/n1/revoked-kept.crl"
must cp "$W/earlier.crl" "$W/etc/n1/revoked.crl"
named() { problems n1 | grep -q lacks; }
within 30 named || bug "n1's list lacks a revocation that it had, and status has [$(problems n1)]"
held "status names the list"
