#!/bin/bash
# Promise: after a handover the old taker releases nothing, even if it was only paused.
# Trigger: its release command stalls, the site gives that name to a new snapshot, and the next taker holds that one.
# The control gives the new snapshot a new name.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
mkdir "$W/holds"
cat >"$W/site" <<END
#!/bin/sh
[ "\$1" = release ] || exec touch "$W/holds/\${2##*/}"
if mkdir "$W/stalled" 2>/dev/null; then
	while [ -d "$W/stalled" ] && [ ! -e "$W/go" ]; do sleep 0.1; done
	trap 'touch "$W/done"' EXIT
fi
rm -f "$W/holds/\${2##*/}"
END
chmod +x "$W/site"
copy a 1
two_machines
for who in source reader-0; do
	must lab kill $who
	sed -i -E -e '/^ *(kept_for|hold|release) =/d' -e "/^ *\[source.directory\]/a hold = ['$W/site', 'hold']\nrelease = ['$W/site', 'release']" "$LAB/$who.toml"
	must lab start $who
done
copy b 2
background snap >/dev/null 2>&1
must within 90 test -d "$W/stalled"
must lab pause source
must on reader-0 handover >/dev/null
name=a
! control || name=c
rm -r "$W/copies/a"
copy $name 3
on reader-0 snapshot --wait # It may refuse for now.
touch "$W/go"
must within 30 test -e "$W/done"
must lab resume source
adopted() { on reader-0 snapshot --wait >/dev/null 2>&1; }
must within 60 adopted
must view job 0 --pin job
must test "$(cat "$W/job/version")" = 3
test -e "$W/holds/$name" || bug "the old taker released the snapshot of a live pin"
held "the pin's snapshot is still held"
