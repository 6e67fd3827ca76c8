#!/bin/bash
# btrfs with `follow`. The site deletes a bad snapshot, and the operator runs `snapshot --allow-older --wait` to go back. A job still
# pins the older one, so the command succeeds and does nothing: new jobs get the bad tree. Breaks TREE13 and failures.md's "When new snapshots wait".
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source-answers/common.bash"
snapshots_source
echo good >"$DATA/version"
take 1
small_up --source "btrfs:$DATA" --follow "$SNAPS/*"
control || must on worker-0 pin job >/dev/null
echo bad >"$DATA/version"
take 2
must try_snap
one_hold() { [ "$(on source holds --json | jq length)" = 1 ]; }
! control || must within 60 one_hold

must btrfs -q subvolume delete "$SNAPS/2"
said=$(snap --allow-older 2>&1) || held "the command failed: $said"
got=$(newest version)
[ "$got" = good ] || bug "the command succeeded with '$said', and a new job reads '$got'; status: $(problems)"
held "new jobs get the older tree"
