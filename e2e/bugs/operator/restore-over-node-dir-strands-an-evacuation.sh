#!/bin/bash
# A backup is unpacked over the catalog node's directory, so its pins are old and its trees are new. The `directory` source has lost
# source.dir since that backup, so nobody has the tree of an evacuated pin's old hold. The pin never moves again, the source
# keeps a hold for it, and `verify` exits with 3. The control empties the directory first. Breaks CAT18, B12.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source
mkdir "$FS/snaps"
version=100
change() { files "$DATA/d" 12 300000 && must btrfs -q subvolume snapshot -r "$DATA" "$FS/snaps/$((++version))"; }
publish() { change && must within 30 snapshot 2>/dev/null && sleep 4; }
layout() { SOURCE_KEYS="hold_budget = '$1'" describe_copies "$FS/snaps" && node c1 11 "$CATALOG" && node s1 21 "$STORE" && node s2 22 "$STORE" && init --overwrite; }
change && layout "1 MB" && deploy source c1 s1 s2
must at c1 wait >/dev/null
must at c1 pin train >/dev/null
publish
evacuated() { [ "$(at source holds --json | jq length)" = 1 ]; }
must within 60 evacuated
layout "1 TB" && stop source && deploy source
publish
stop c1 && must tar -C "$W/var" -cf "$W/backup.tar" c1 && start c1

publish
must at c1 pin later >/dev/null
publish && sleep 5
stop source && rm -r "$W/var/source" && start source && sleep 2
stop c1 && start c1 && publish

stop c1
! control || rm -r "$W/var/c1"
must tar -C "$W/var" -xf "$W/backup.tar" && start c1
publish
sound() { at c1 verify >"$W/said" 2>&1 && ! problems c1 | grep -q "can't evacuate"; }
within 40 sound || bug "verify says: $(grep -v sound "$W/said"). status has: $(problems c1 | grep evacuate)"
held "the evacuated pin moves on"
