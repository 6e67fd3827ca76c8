#!/bin/bash
# A node loses its catalog role by the steps of deployment.md, and every machine gets all that `init` wrote. Its earlier certificate,
# for the same key, is then put back from a backup. Nothing has revoked that, or said to, so the store retires another. Breaks SEC7 and OPS16.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source
layout() { describe "$DATA" && node n1 11 "$BOTH" && node s3 13 "$STORE" && node n2 12 "$1"; }
if control; then layout "$STORE"; else layout "$BOTH"; fi
init && deploy source n1 n2 s3
must at n1 wait >/dev/null
must settle n1
must cp "$W/etc/n2/machine.crt" "$W/earlier.crt"
must at n1 retire n2 >/dev/null
stop n2
layout "$STORE"
must "$FARSNAP" init "$W/sites.toml" --dir "$W/deployment" --overwrite >"$W/said"
! grep -q -- 'revoke --superseded' "$W/said" || must cert revoke --superseded n2 >/dev/null
copy source n1 n2 s3
stop n1 && start n1 n2
must settle n1
must cp "$W/earlier.crt" "$W/etc/n2/machine.crt"
at n2 doctor >/dev/null 2>&1
doctor=$?
at n2 retire s3 >"$W/said" 2>&1 && bug "doctor exits with $doctor, and the store has retired another: $(tail -n 1 "$W/said")"
held "the store is refused: $(tail -n 1 "$W/said")"
