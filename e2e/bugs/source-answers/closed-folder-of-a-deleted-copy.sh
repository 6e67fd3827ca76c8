#!/bin/bash
# Directory driver. The operator deletes the last copy and closes the folder. There is nothing to adopt again, so users
# still get views, and read what is hydrated. In the control the copy stays.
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
set_mode() { must chmod "$1" "$COPIES" && try_snap; }
must user_gets secret
control || { rm -r "$COPIES/1" && on source holds >/dev/null; }
set_mode 700
within 20 user_gets "permission denied" || bug "the folder is closed, and uid 65534 gets a new view"
[ "$(newest file)" = secret ] || bug "root reads: $(newest file)"
set_mode 755
within 20 user_gets secret || bug "the folder is open, and uid 65534 gets no view: $(problems)"
echo next >"$DATA/file"
publish 2
try_snap && user_gets next || bug "the next copy isn't shown: $SAID"
[ "$(on source holds --json | jq '[.[].number] | max')" = 4 ] || bug "the copy was adopted again needlessly"
set_mode 700
control || { rm -r "$COPIES/2" && mv "$COPIES" "$W/away" && on source holds >/dev/null; }
try_snap
user_gets "permission denied" || bug "removing the closed folder admits uid 65534"
held "new views followed the folder's mode"
