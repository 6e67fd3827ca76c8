#!/bin/bash
# An agent hands a pin back after a restore of all catalog nodes and stores. They are backed up again, the pin is ended, as the source hears,
# and they are restored once more. The pin is live again, on its old snapshot. Breaks B2, PIN3. The control leaves out the first restore.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../recovery/common.bash"
btrfs_source
echo 1 >"$DATA/version"
up --source "btrfs:$DATA" --rtt 5ms
restore_all() { restore $CATALOGS $STORES && rm -r "$W"/backup-* && each start $CATALOGS $STORES; }
must within 30 sound
control || back_up $CATALOGS $STORES
must view job 0 --pin nightly
control || restore_all
publish 2
must within 30 is worker-0 'any(.name == "nightly")' pins
must on worker-0 unmount "$W/job"
sleep 2

back_up $CATALOGS $STORES
must on worker-0 unpin nightly 2>/dev/null
publish 3
[ "$(shown 1)" = 3 ] || broken "the job after the end"
sleep 2
restore_all
publish 4
said=$(pin_as_told on worker-1 pin nightly) || broken "pin"
[ "$(shown 1 --pin nightly)" = 4 ] || bug "after a job has seen snapshot 3, $said"
held "the name starts afresh on the newest snapshot"
