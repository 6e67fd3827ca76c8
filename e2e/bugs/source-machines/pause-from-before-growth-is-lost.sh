#!/bin/bash
# "The pause outlasts a restart, and the loss of `source.dir`" (docs/commands.md, JOB14). The operator pauses a source of one machine, and adds a reader
# by the manual. The taker then loses source.dir. The reign's folder never got that pause. In the control the pause comes after the reader.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../operator/common.bash"
FS=$W/fs
mkdir -p "$FS/snaps" "$W/shared"
publish() { mkdir "$FS/snaps/.new" && echo "$1" >"$FS/snaps/.new/version" && finish "$FS/snaps/.new" "$FS/snaps/$1"; }
the_rest() { must sed -i 's/^interval.*/interval = "1s"/' "$W/sites.toml" && node n1 11 "$BOTH" && worker w1; }
has_two() { [ "$(at w1 run --at "$W/at" -- cat "$W/at/version" 2>/dev/null)" = 2 ]; }
both_serve() { at source machines --json 2>/dev/null | jq -e 'map(select(.up and .newest_snapshot == 1)) | length == 2' | grep -qx true; }
paused() { at source snapshot 2>&1 | grep -q 'is paused'; }
publish 1
SOURCE_KEYS="catalog_copy = '$W/shared'" describe_copies "$FS/snaps" && the_rest && init && deploy source n1 w1
must at w1 wait >/dev/null
control || must at source pause >/dev/null

describe_team && the_rest && init --overwrite && stop source && deploy source source2
must within 60 both_serve
! control || must at source pause >/dev/null
must within 30 paused
stop source && rm -r "${W:?}/var/source" && start source
publish 2
! within 25 has_two || bug "nobody ran resume, but a new job reads a copy that was published after the pause"
must within 30 paused
must at source resume >/dev/null
must within 30 has_two
held "the pause lasted"
