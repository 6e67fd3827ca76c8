#!/bin/bash
# One sector of the only catalog node gives EIO. The node never takes that for damage, so it never fetches the tree again,
# though the source is up: replication stops, and jobs wait for ever. Breaks SRC2, TREE12, CAT18.
# In the control the same bytes are damaged, but the disk returns them without an error.
# shellcheck disable=SC2119,SC2317
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/faults.bash"
up --source synthetic:20K --changes 10000 --seed 1 --catalogs 1 --stores 1 --workers 1 --rtt 2ms
checked_disk catalog-0
bad_sector catalog-0 80
must lab start catalog-0

must on source snapshot >/dev/null
within 60 head_is 2 && moved=yes || moved=no
LIMIT=30 on worker-0 run --at "$W/at" -- find "$W/at" >/dev/null 2>&1 && listed=yes || listed=no
[ "$moved$listed" = yesyes ] || bug "snapshot 2 applied in 60 s: $moved; a job listed the tree in 30 s: $listed; status says: $(problems)"
held "the node fetched its tree again"
