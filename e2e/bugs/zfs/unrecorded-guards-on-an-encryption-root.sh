#!/bin/bash
# The tree is an encryption root with no children, so the source makes no dataset of its own. A directory above it is closed while it has
# a secret. The secret is removed and the directory opened. Then source.dir and the catalog node are lost, and the old pin is listed again
# with today's directories. In the control nothing is lost. Breaks SEC5 and PIN8.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
guest <<'SCRIPT'
reads() { setpriv --reuid "$1" --regid "$1" --clear-groups cat $W/late/f >/dev/null 2>&1; }
must zfs create $encrypted tank/data
echo secret >/tank/data/f
chgrp 4320 /tank && chmod 750 /tank
up tank/data
must on worker-0 pin old --share >/dev/null
rm /tank/data/f && chmod 755 /tank
must snap
if ! control; then
	must lab kill worker-0
	for action in wipe start; do
		must lab $action source
		must lab $action catalog-0
	done
	must lab start worker-0
fi
must snap
must view late --pin old
must reads 4320
! reads 4321 || bug "a stranger, whom the pinned snapshot refused before the loss, reads its secret"
held "the stranger is still refused"
SCRIPT
