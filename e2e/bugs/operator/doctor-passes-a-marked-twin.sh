#!/bin/bash
# A store is moved to another machine, which is started once too early, and leaves node.dir/twin. The old machine is then stopped.
# `doctor` passes the new one, which can't start. In the control it isn't started early.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source
describe "$DATA" && node c1 11 "$CATALOG" && node s1 21 "$STORE" && node s2 22 "$STORE" && worker w1
init && deploy source c1 s1 s2 w1
must at w1 wait >/dev/null
must cp -a "$W/etc/s2" "$W/etc/new"
must sed -i "/listen = /s/$NET\.22/$NET.99/; s|/var/s2|/var/new|" "$W/etc/new/farsnap.toml"
control || { start new && must within 20 gone "$(cat "$W/pid/new")"; }
stop s2
must sed -i "/listen = /s/$NET\.99/$NET.22/" "$W/etc/new/farsnap.toml"
at new doctor >/dev/null 2>&1 || held "doctor fails"
start new
! within 5 gone "$(cat "$W/pid/new")" || bug "doctor passes, and the node says: $(tail -n 1 "$W/log/new.log")"
held "the node runs"
