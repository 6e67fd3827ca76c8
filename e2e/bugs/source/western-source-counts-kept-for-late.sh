#!/bin/bash
# `kept_for` counts from the date in the name, and the manual says to use UTC there (DIR5, PIN1). A source in Los Angeles adopts a snapshot that is
# over eight hours old, as at its first start or after an outage. It reads the name as local time, in spite of its Z. So no evacuation and no warning
# come before the site prunes, on time. In the control the source's zone is UTC.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
if control; then export TZ=UTC; else export TZ=America/Los_Angeles; fi
control || [ "$(date +%z)" != +0000 ] || broken "tzdata isn't installed"
copies_source
name() { date -u -d "$1" +%Y%m%dT%H%M%SZ; }
first=$(name "-$((12 * 3600 - 35)) seconds") end=$((SECONDS + 37))
fill "$DATA/file" && publish "$first"
small_up --source "directory:$COPIES/*" --interval 5s
reconfigure "s/^kept_for = .*/kept_for = '12h'/"
must view job 0 2>/dev/null
fill "$DATA/file" && publish "$(name now)"
must snap >/dev/null
sleep $((end - SECONDS > 25 ? end - SECONDS : 25))
said=$(problems) holding=$(holds)
rm -r "${COPIES:?}/${first:?}"
reads "$W/job/file" "$W/truth/$first/file" || bug "when its 12 hours were up the source held '$holding', status said '$said', and the job got: $WHY"
held "the pin was evacuated in time"
