#!/bin/bash
# What is kept whole stays, and a killed store costs only time (docs/internals/storage.md, STORE22, DIR5, PIN1). A pin on an expiring head has two copies of everything. One store
# of three is down when the next copy comes, and the others have no room to stand in. `needsFirstCopy` is false for `KeptWhole`, but `mayAbandon` is true, so both copies
# become evictable until the next try. The site prunes meanwhile. In the control no store is down.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/restores.bash"
. "$(dirname "$0")/once.bash"
copies_source
mkdir "$DATA"/{mine,other}
fill "$DATA/mine/file" 64M && cp "$DATA/mine/file" "$W/expected"
copy 1
up --source "directory:$COPIES/*" --catalogs 1 --stores 3 --workers 1 --rtt 2ms --store-capacity 200MiB 2>/dev/null # A user has 60 MiB of each.
must view job 0 --pin job --subtree mine
expire
must within 90 eval '[ "$(kept)" -ge 128 ]'
sleep 2

control || must lab kill store-2
fill "$DATA/mine/file" 1M
for i in {1..24}; do fill "$DATA/other/$i" 20M; done
next 2
if control; then must within 60 released 1; else within 40 eval 'problems worker-0 | grep -q "evacuate snapshot 1.*share"'; within 25 eval '[ "$(kept)" -lt 10 ]'; fi
left=$(kept)
rm -r "${COPIES:?}/1"
control || must lab start store-2
for i in {1..24}; do job 0 --subtree other -- cat "$W/at/$i" >/dev/null 2>&1 || broken "another job"; done
reads "$W/job/file" "$W/expected" || bug "the stores kept two copies of the pin's 64 MiB, then $left MiB with one store down, and with all up the job got: $WHY"
held "the pin reads, and $left MiB stayed"
