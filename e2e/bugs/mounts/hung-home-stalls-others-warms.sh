#!/bin/bash
# A view is mounted in a home directory whose server then hangs. Another user's `warm`, which names nothing there, waits for that
# server. One fault must stop only itself. Needs bindfs. In the control the server answers.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../clients/common.bash"
command -v bindfs >/dev/null || broken "install bindfs"
btrfs_source
echo one >"$DATA/file"
up --source "btrfs:$DATA" --catalogs 1 --stores 1 --workers 1
mkdir -p "$W/server/at" "$W/home"
background bindfs -f -o entry_timeout=0 "$W/server" "$W/home"
server=$!
within 20 test -d "$W/home/at" || broken "bindfs didn't start"
must view home/at 0
must view other 0
must cp "$FARSNAP" "$W/program"

on_exit "kill -CONT $server"
control || kill -STOP $server
for path in file "$W/other/file"; do
	background as_user "$W/program" warm "$path" >"$W/said" 2>&1
	warm=$!
	within 20 gone $warm || bug "after 20 s, the warm of $path still waits for another's home directory"
	wait $warm || broken "the warm failed: $(cat "$W/said")"
done
held "the warms didn't wait"
