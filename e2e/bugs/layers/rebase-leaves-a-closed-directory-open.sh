#!/bin/bash
# A job writes below root's open directory p. The source then closes p to all but ada's group, and gets a private file there.
# A job on that snapshot, with --writable-rebase, adds to the file. In the control it has a new DIR.
# Promise (docs/internals/promises.md): "No copy is open to a user whom its original keeps out".
# Cause: enter in layer/receive.go leaves a kept directory as it is if the job hasn't changed it, though the new snapshot has.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
install -d -o $ADA -g $ADA "$DATA/p/study"
site
must ada mkdir -m 755 "$KEPT"
control || must job 'echo public >p/study/notes' --pin first
chgrp $ADA "$DATA/p" && chmod 750 "$DATA/p"
must ada sh -c "echo secret >$DATA/p/study/patients"
must snap >/dev/null
must job 'test $(stat -c %a p) = 750; echo more >>p/study/patients' --pin second --writable-rebase
! as $BOB cat "$DATA/p/study/patients" 2>/dev/null || broken "the original is open"
! as $BOB grep -s secret "$KEPT/p/study/patients" || bug "bob reads the copy: p has mode 750 at the source and in the job, and $(stat -c %a "$KEPT/p") in DIR"
held "bob can't read the copy"
