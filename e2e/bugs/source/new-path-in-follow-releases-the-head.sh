#!/bin/bash
# A change of pattern costs no job its snapshot (DIR3, DIR4, HOLD1, PIN1). The operator gives `follow` another path to the same
# snapshots, here a second mount, and restarts. The source adopts the newest again, and then runs `release` for its first adoption,
# by the old path. That ends the site's hold on the head, which a job then pins. In the control `follow` stays.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
snapshots_source
fill "$DATA/file" && cp "$DATA/file" "$W/truth/file" && take one
small_up --source "directory:$SNAPS/*"
with_hold_commands "$SNAPS/one"
mkdir "$W/tank" && must mount --bind "$FS" "$W/tank"
if control; then reconfigure ''; else reconfigure "/^ *follow/s|$FS|$W/tank|"; fi
must snap >/dev/null
one_hold() { [ "$(holds | wc -w)" = 1 ]; }
must within 30 one_hold
must view job 0

fill "$DATA/file" && take two
must snap >/dev/null
must site_holds "$SNAPS/two"
said="The source held $(holds), had run [$(commands)], and status had [$(problems)]"
within 10 site_holds "$SNAPS/one" || must btrfs -q subvolume delete "$SNAPS/one"
reads "$W/job/file" "$W/truth/file" || bug "the site pruned the job's snapshot, which wasn't held, and the job got: $WHY. $said"
held "the job's snapshot stayed held"
