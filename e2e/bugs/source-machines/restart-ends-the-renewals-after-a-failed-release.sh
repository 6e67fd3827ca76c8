#!/bin/bash
# For an hour after a `release` has failed, the source runs `hold` on its snapshots at least once a minute (docs/internals/source.md; HOLD1, DIR8).
# The release of hourly.1 is stalled behind ssh, which loses its connection. The next try works. The source restarts, or with
# HANDOVER=1 hands over, and forgets the failure. The site rotates, and the first release ends. In the control it runs on.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source/common.bash"
. "$(dirname "$0")/rotation.bash"
stalled_release
must kill "$(ps -o pid=,comm= --ppid "$(pid source)" | awk '$2 == "setsid" { print $1 }')"
released() { ! site_holds "$COPIES/hourly.1" && holds_are 2; }
must within 30 released
must within 30 all_have 2
taker=source
if control; then
	:
elif [ -n "${HANDOVER:-}" ]; then
	must on reader-0 handover >/dev/null && taker=reader-0
else
	lab kill source && must lab start source
fi
rotate
must on $taker snapshot --wait >/dev/null
must within 30 holds_are "2 3" $taker
end_release
within 70 site_holds "$COPIES/hourly.1" || rm -rf "${COPIES:?}/hourly.1"
reads "$W/job/file" "$W/truth/file" 15 || bug "the pinned copy stayed unheld for 70 s. The site pruned, and the job got: $WHY"
held "the pinned copy is held"
