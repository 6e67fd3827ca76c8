#!/bin/bash
# Directory driver. The operator closes the folder of copies, and later opens it, as `doctor` advises. The site makes no other copy,
# so neither has any effect on new views. In the control the mode changes, but admits the same users.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
copies_source
echo secret >"$DATA/file"
publish 1
small_up --source "directory:$COPIES/*"
chmod o+x "$LAB" "$LAB/run" && chmod o+r "$LAB/worker-0.toml"
install -m 755 "$FARSNAP" "$W/program"
user_gets() {
	(cd / && FARSNAP_CONFIG=$LAB/worker-0.toml timeout -k 5 30 setpriv --reuid 65534 --regid 65534 --clear-groups "$W/program" run --at "$W/at" -- cat "$W/at/file") 2>&1 | grep -q "$1"
}
set_mode() { chmod "$1" "$COPIES" && must try_snap && must try_snap; }
head_is() { [ "$(on source holds --json | jq '[.[].number] | max')" = "$1" ] || bug "the copy was adopted again needlessly"; }
must user_gets secret
if control; then
	set_mode 711
	head_is 1
	held "the copy was adopted once"
fi
set_mode 700
user_gets "permission denied" || bug "the folder is closed, and uid 65534 gets a new view"
set_mode 755
user_gets secret || bug "the folder is open, and uid 65534 gets no view"
head_is 3
held "new views followed the folder's mode"
