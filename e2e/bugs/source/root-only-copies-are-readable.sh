#!/bin/bash
# A `directory` source follows copies in a folder that only root may enter, and the live tree is closed too. A user who
# can read neither at the source reads the file in a view. The control's folder has mode 0750, which also keeps the user out.
# Cause: WaysToCopy in internal/source/driver/above.go leaves such a folder out of the users' way, as drivers.md says.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/deployed.bash"
DATA=$W/closed/data COPIES=$W/copies
mkdir -p "$DATA" "$COPIES"
chmod 700 "$W/closed"
chmod "$(control && echo 750 || echo 700)" "$COPIES"
echo secret >"$DATA/file"
chmod 755 "$DATA" && chmod 644 "$DATA/file"
must cp -a "$DATA" "$COPIES/.new"
sleep 0.05
must mv "$COPIES/.new" "$COPIES/1001"
up_or_refused --source "directory:$COPIES/*" --catalogs 1 --stores 2 --workers 1 --rtt 5ms

must install -m 755 "$FARSNAP" "$W/program"
chmod o+x "$LAB" "$LAB/run" && chmod o+r "$LAB/worker-0.toml"
user() { (cd / && FARSNAP_CONFIG=$LAB/worker-0.toml timeout -k 5 30 setpriv --reuid 65534 --regid 65534 --clear-groups "$@"); }
[ -z "$(user cat "$DATA/file" "$COPIES/1001/file" 2>/dev/null)" ] || broken "the user can read the file at the source"
must user "$W/program" pins >/dev/null # The user can reach the agent.
got=$(user "$W/program" run --at "$W/at" -- cat "$W/at/file" 2>"$W/said")
[ "$got" != secret ] || bug "uid 65534 can read neither the live file nor its copy at the source, but read it in a view"
held "the user didn't get the file: $(last_line "$W/said")"
