#!/bin/bash
# `release` gets a snapshot's present name, and a pinned one stays held (DIR4, DIR8, HOLD1). The source sees the copies through a FUSE client (bindfs),
# which caches names for 20 s, and its commands act at the file server. A job ends just after a rotation there. The release of its old name must not
# end another job's hold. In the control the job ends once the cache has expired.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
copies_source
mkdir "$W/client" && must bindfs -o attr_timeout=20,entry_timeout=20 "$COPIES" "$W/client"
fill "$DATA/file" && publish hourly.2
small_up --source "directory:$W/client/hourly.*"
with_hold_commands "$COPIES/hourly.2"
must snap >/dev/null
must sed -i "2i set -- \$1 $COPIES/\${2##*/}" "$W/mark"
for n in 1 0; do
	must view "job$((n + 1))" 0
	fill "$DATA/file" && publish "hourly.$n"
	must snap >/dev/null
done
must within 20 holds_are "1 2 3"
must site_holds "$COPIES/hourly.1"

fill "$DATA/file" && publish .next
for n in 2 1 0; do must mv "$COPIES/hourly.$n" "$COPIES/hourly.$((n + 1))"; done
must mv "$COPIES/.next" "$COPIES/hourly.0"
! control || sleep 25
must on worker-0 unmount "$W/job2" >/dev/null
must within 30 grep -q release "$W/commands"
if control; then sleep 5; else sleep 35; fi
site_holds "$COPIES/hourly.2" || rm -r "${COPIES:?}/hourly.2"
reads "$W/job1/file" "$W/truth/hourly.1/file" || bug "the commands were: $(commands). The site pruned, and the running job got: $WHY"
held "the running job kept its hold"
