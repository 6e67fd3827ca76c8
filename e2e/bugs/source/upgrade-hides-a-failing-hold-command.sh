#!/bin/bash
# As failing-new-hold-command-is-silent (DIR3, PIN1, UP3), but ca881442 adopted the job's snapshot, so it has no `held_by`. The upgraded source runs with
# `kept_for`, and then gets a `hold` that fails. Status says nothing. In the control the command works.
#   AT_ONCE=1   the command comes with the upgrade
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/restores.bash"
. "$(dirname "$0")/common.bash"
copies_source
mkdir "$W/marks"
cat >"$W/mark" <<-END
	#!/bin/sh
	touch $W/tried
	[ ! -e $W/refuse ] || { echo 'Permission denied (publickey).' >&2; exit 255; }
	if [ "\$1" = hold ]; then touch "$W/marks/\${2##*/}"; else rm -f "$W/marks/\${2##*/}"; fi
END
chmod 755 "$W/mark"
use_release ca881442 "${FARSNAP_OLD:-}"
seal() { must "$FARSNAP" publish "$1" >/dev/null; }
fill "$DATA/file" && publish 1001
small_up --source "directory:$COPIES/*" --interval 1s
must view job 0
fill "$DATA/file" && publish 1002
must within 30 holds_are "1 2"
each kill source destination worker-0
FARSNAP=$TESTED
each start destination worker-0
[ -n "${AT_ONCE:-}" ] || { each start source && must snap >/dev/null; }
control || touch "$W/refuse"
reconfigure -e '/^ *kept_for/d' -e "/^\[source.directory\]/a hold = ['$W/mark', 'hold']\nrelease = ['$W/mark', 'release']"
must within 30 test -e "$W/tried"
safe_or_told() { [ -e "$W/marks/1001" ] || [[ $(problems) == *hold* ]]; }
! within 30 safe_or_told || held "the snapshot is held, or status says why not"
said="status had [$(problems)], and doctor's lines on holds were [$(on source doctor 2>&1 | grep -i hold | sed "s|$W/||g")]"
rm -rf "${COPIES:?}/1001"
reads "$W/job/file" "$W/truth/1001/file" 15 || bug "\`hold\` failed, $said. The site pruned, and the job got: $WHY"
held "the job read its file"
