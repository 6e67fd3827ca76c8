#!/bin/bash
# A `directory` source runs without root's rights, and all is well. `doctor` is run as root, as commands.md says, and fails
# because the second place isn't root's. The control runs it as the source's user.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source-answers/common.bash"
copies_source
publish 1
must install "$FARSNAP" "$W/program"
must chown 65534 "$W" "$COPIES"
as_user() { setpriv --reuid 65534 --regid 65534 --clear-groups "$W/program" "$@"; }
must as_user lab up "$LAB" --catalogs 1 --stores 2 --workers 0 --store-capacity 1GB --source "directory:$COPIES/*" >/dev/null

doctor() { if control; then as_user doctor --config "$LAB/source.toml"; else on source doctor; fi; }
said=$(doctor 2>&1) || bug "doctor said: $(grep '^failure' <<<"$said")"
held "doctor found no failure"
