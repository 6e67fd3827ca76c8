#!/bin/bash
# `suspend` in `farsnap shell` stops the inner shell alone, and no shell reads the terminal any more. The control types `exit`.
. "$(dirname "$0")/../lib.sh"
up --source synthetic:1000 --catalogs 1 --stores 1 --workers 1 --rtt 1ms
mkfifo "$W/keys"
background env FARSNAP_CONFIG="$LAB/worker-0.toml" HOME="$W" SHELL=/bin/bash TERM=dumb \
	sh -c 'exec script -qc "bash --norc -i" /dev/null <"$0" >/dev/null' "$W/keys"
exec 3>"$W/keys"
# enter LINE FILE: types a line, and waits until the shell that then has the terminal has written its view to the file.
enter() { printf '%s\necho "in$FARSNAP_ROOT" >%s\n' "$1" "$2" >&3 && within 30 test -s "$2"; }
must enter "$FARSNAP shell --at $W/at" "$W/inner"
must grep -qx "in$W/at" "$W/inner"
enter "$(control && echo exit || echo suspend)" "$W/outer" || bug "no shell reads the terminal"
must grep -qx in "$W/outer"
control || { enter fg "$W/again" && grep -qx "in$W/at" "$W/again"; } || bug "fg doesn't bring the inner shell back"
held "the outer shell has the terminal"
