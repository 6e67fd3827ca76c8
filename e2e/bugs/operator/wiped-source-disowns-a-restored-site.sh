#!/bin/bash
# The node is backed up. source.dir is lost, and the source recovers. Later the node is restored. The source has no record of the backup's
# head, so replication and all new jobs stop until `takeover`. Breaks SRC2 and CAT18. The control leaves the source alone.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source
answers() { at source holds >/dev/null 2>&1; }
publish() { echo "$1" >"$DATA/version" && must within 30 answers && must snapshot; }
back_up() { stop "$@" && must tar -C "$W/var" -cf "$W/backup.tar" "$@" && start "$@"; }
restore() { stop "$1" && rm -rf "${W:?}/var/$1" && must tar -C "$W/var" -xf "$W/backup.tar" "$1" && start "$1"; }
describe "$DATA" && node n1 11 "$BOTH" && worker w1
init && deploy source n1 w1
publish 1
back_up n1
publish 2 && publish 3
sleep 15 # The node drops the trees that it no longer needs.

control || { stop source && must find "$W/var/source" -mindepth 1 -delete && start source; }
publish 4
must within 60 well n1
restore n1
saw=$(LIMIT=45 at w1 run --at "$W/at" -- cat "$W/at/version" 2>/dev/null)
[ "$saw" = 4 ] || bug "no job starts with both sites up and the link sound: $(problems source)"
held "the restored site caught up by itself"
