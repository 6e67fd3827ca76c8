#!/bin/bash
# With `hold` and `release`, running jobs are safe from the site's pruning (DIR3, PIN1, UP3). The operator replaces `kept_for` by
# those commands while a job runs, and restarts the source. It never runs `hold` on what it holds already, and no longer evacuates
# in time. The site prunes what isn't held, after the time that it had stated. In the control `kept_for` stays.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
copies_source
mkdir "$W/marks"
# shellcheck disable=SC2016 # These are the script's own arguments.
printf '#!/bin/sh\nif [ "$1" = hold ]; then touch %s/"${2##*/}"; else rm -f %s/"${2##*/}"; fi\n' "$W/marks" "$W/marks" >"$W/mark" && chmod +x "$W/mark"
fill "$DATA/file" && publish 1001
made=$SECONDS
small_up --source "directory:$COPIES/*" --interval 1s
must view job 0
fill "$DATA/file" && publish 1002
must within 30 holds_are "1 2"
if control; then
	reconfigure "s/^ *kept_for.*/kept_for = '60s'/"
else
	reconfigure -e '/^ *kept_for/d' -e "/^\[source.directory\]/a hold = ['$W/mark', 'hold']\nrelease = ['$W/mark', 'release']"
fi
fill "$DATA/file" && publish 1003
must snap >/dev/null
control || must test -e "$W/marks/1003"
safe() { [ -e "$W/marks/1001" ] || [[ " $(holds) " != *" 1 "* ]]; }
within $((made + 60 - SECONDS)) safe
said="The source held $(holds), and status had [$(problems)]"
[ -e "$W/marks/1001" ] || rm -rf "${COPIES:?}/1001"
reads "$W/job/file" "$W/truth/1001/file" || bug "\`hold\` never ran on the job's snapshot, the site pruned it, and the job got: $WHY. $said"
held "the job read its file"
