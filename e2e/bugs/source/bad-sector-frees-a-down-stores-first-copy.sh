#!/bin/bash
# "What is kept whole is never given up" (docs/internals/storage.md, STORE22, DIR5, PIN1). A pin has one whole copy on the stores. The source then can't read one of its files, and the store
# that has that file is down during a try. The try counts its first copy as whole without the file, which replaces the earlier one, so the store frees the only copy
# when it is back. In the control the store stays up.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/restores.bash"
. "$(dirname "$0")/once.bash"
disk "$W/fs" 400M btrfs
copies_source
mark=$(head -c 16 /dev/urandom | sha256sum | cut -c1-32)
{ head -c 1K /dev/urandom && echo "$mark" && head -c 200K /dev/urandom; } >"$DATA/small" && cp "$DATA/small" "$W/expected"
fill "$DATA/large" 62M
copy 1
up --source "directory:$COPIES/*" --catalogs 1 --stores 3 --workers 1 --rtt 2ms --store-capacity 130MiB 2>/dev/null # A user has 39 MiB of each.
must view job 0 --pin job
fill "$DATA/large" 1M && fill "$DATA/small" && next 2
expire
must within 60 eval 'problems worker-0 | grep -q "evacuate snapshot 1.*share" && [ "$(kept)" = 62 ]'
must sync -f "$W/fs"
offset=$(python3 -c 'import sys; print(open(sys.argv[1], "rb").read().index(sys.argv[2].encode()))' "$W/fs.img" "$mark") || broken "no mark"
must dd if=/dev/zero of="$W/fs.img" bs=1 seek="$offset" count=32 conv=notrunc,fsync status=none
dd if="$COPIES/1/small" iflag=nocache count=0 status=none
! cat "$COPIES/1/small" >/dev/null 2>&1 || broken "the file still reads"
must on catalog-0 evict --pin job /small >/dev/null 2>&1 # Only the kept copy stays.
must within 20 eval '[ "$(kept)" = 62 ]'
for holder in store-{0,1,2} none; do
	[ "$holder" != none ] || broken "no store has the only copy"
	must lab kill "$holder"
	is worker-0 '.missing_bytes > 0' estimate --pin job /small && break
	must lab start "$holder"
done
! control || must lab start "$holder"
sleep 45 # The pin has rested for less, so a try comes meanwhile.
control || must lab start "$holder"
for _ in $(seq 10); do sleep 1; on catalog-0 evict --pin job /small >/dev/null 2>&1; done # It spares evacuated data, as full stores do.
reads "$W/job/small" "$W/expected" 20 || bug "the stores had one whole copy, but after a store's restart the job got: $WHY"
held "the pin reads"
