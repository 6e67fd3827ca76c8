#!/bin/bash
# After a restore of both catalogs, jobs start once the daemons are up (CHECK11, SRC4). A `directory` source loses its second place, and source.dir and the catalog node are
# restored. It gives the newest copy a number that was used, before the store is up. No job then starts until the site makes another copy. The control keeps the place.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/restores.bash"
copies_source
change() { echo "$1" >"$DATA/version" && copy "$1"; }
change 1
up --source "directory:$COPIES/*" --catalogs 1 --stores 1 --workers 1 --rtt 2ms
must snap >/dev/null
back_up source catalog-0
change 2 && must snap >/dev/null
change 3 && must snap >/dev/null

each kill worker-0 store-0
restore source catalog-0
control || must rm -r "$COPIES"/.farsnap-copy-*
each start source catalog-0
within 25 is source 'any(.number > 1)' holds
sleep 3
each start store-0 worker-0
got=$(LIMIT=60 seen 0) || { LIMIT=35 on source snapshot >/dev/null 2>&1; got=$(seen 0); }
[ "$got" != 3 ] || held "a job started on the newest copy"
[ -z "$got" ] || bug "a job got version $got, after 3"
told=$(problems catalog-0)
change 4 && must on source snapshot >/dev/null
[ "$(seen 0)" = 4 ] || broken "another copy doesn't help"
bug "no job started until the site made another copy, though the source had the newest. status had: $told"
