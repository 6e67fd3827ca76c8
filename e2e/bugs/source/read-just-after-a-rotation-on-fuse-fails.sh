#!/bin/bash
# A published copy may be rotated, and its hold follows it (DIR8). The source sees the copies through a FUSE client (bindfs), which caches names
# for 20 s. A job opens a cold file just after the file server has renamed its hourly.0. In the control it waits until the cache has expired.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
copies_source
mkdir "$W/client" && must bindfs -o attr_timeout=20,entry_timeout=20 "$COPIES" "$W/client"
fill "$DATA/file" && publish hourly.0 && mv "$W/truth/hourly.0" "$W/truth/hourly.1"
small_up --source "directory:$W/client/hourly.*"
must view job 0

fill "$DATA/file" && publish .next
must stat --cached=never "$W/client/hourly.0" >/dev/null
must mv "$COPIES/hourly.0" "$COPIES/hourly.1"
must mv "$COPIES/.next" "$COPIES/hourly.0"
! control || sleep 25
reads "$W/job/file" "$W/truth/hourly.1/file" || bug "the copy is whole at hourly.1, but the job got: $WHY"
held "the job read its file"
