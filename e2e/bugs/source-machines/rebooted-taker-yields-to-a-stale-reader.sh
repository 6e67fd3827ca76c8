#!/bin/bash
# Jobs start after a restart of the source (SRC3). Every machine but a reader is restored or wiped, and replication goes on with lower numbers.
# That reader is mended later, and the taker reboots. It hands over to the reader, whose snapshots are older but have higher numbers, and new jobs wait.
# In the control the reader comes back with an empty disk.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../recovery/common.bash"
. "$(dirname "$0")/../source/common.bash"
version() { echo "$1" >"$DATA/version" && publish "$1"; }
job_reads() { [ "$(LIMIT=20 job 0 -- cat "$W/at/version" 2>/dev/null)" = "$1" ]; }
copies_source
version 1001
small_up --source "directory:$COPIES/*" --readers 1
own_disk source 300M
must within 30 all_have 1
each pause source reader-0 catalog-0
sleep 0.3
for what in source catalog-0 catalog-copy; do must cp -a "$LAB/data/$what" "$W/backup-$what"; done
each resume source reader-0 catalog-0
for n in 2 3 4 5 6 7; do version 100$n && must snap >/dev/null; done
must within 30 all_have 7

each kill reader-0 source
restore catalog-0
each wipe worker-0 store-0 store-1
must find "${LAB:?}/data/source" -mindepth 1 -delete && must cp -a "$W/backup-source/." "$LAB/data/source"
must rm -r "${LAB:?}/data/catalog-copy" && must cp -a "$W/backup-catalog-copy" "$LAB/data/catalog-copy"
each start source catalog-0 worker-0 store-0 store-1
must within 60 job_reads 1007
version 1008 && must snap >/dev/null
must job_reads 1008

each kill source
must umount "$LAB/data/source" && must mount -o loop "$LAB/data/source.img" "$LAB/data/source"
! control || each wipe reader-0
each start reader-0 && each start source
must within 60 all_have 3
sleep 5
within 40 job_reads 1008 || bug "no job starts: $(problems)"
held "jobs start, and read the newest copy"
