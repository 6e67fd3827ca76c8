#!/bin/bash
# One dataset is rolled back by the recipe of zfs.md, which also releases the holds of the datasets below it. The source
# never notices, and its next start destroys those snapshots under a live pin. The control releases only that dataset's.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
mkdir "$W/guest"
# The last loop of that section is taken for the one for a rollback.
sed -n '/^## Destroying and rolling back/,/^## One/p' docs/zfs.md | tac | sed -n '/^done/,/^zfs list/{p;/^zfs list/q}' | tac >"$W/guest/recipe"
grep -q tank/data/old "$W/guest/recipe" || broken "zfs.md has no recipe for tank/data/old"
! control || sed -i 's/ -r tank/ -d 1 tank/' "$W/guest/recipe"
guest <<'SCRIPT'
must zfs create -p tank/data/old/sub
must zfs snapshot tank/data/old@before
echo first >/tank/data/old/sub/file
up tank/data
must view job
echo second >/tank/data/old/sub/file
must snap
must bash /recipe
must within 30 zfs rollback -r tank/data/old@before
must snap
lab kill source
must lab start source
must snap
got=$(get $W/job/old/sub/file)
[ "$got" = first ] || bug "old/sub wasn't rolled back, and the job got: $got"
held "the job read the file of the dataset below"
SCRIPT
