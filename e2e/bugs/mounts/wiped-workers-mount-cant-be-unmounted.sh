#!/bin/bash
# `agent.dir` is emptied while a user has a mount, and the agent restarts. The mount is dead, and neither they nor root can `unmount` it
# or mount there again. Breaks MOUNT5. In the control the directory is left alone.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../clients/common.bash"
btrfs_source
up --source "btrfs:$DATA" --catalogs 1 --stores 1 --workers 1
must cp "$FARSNAP" "$W/program"
must chown 61001 "$W/at"
must as_user "$W/program" mount "$W/at" >/dev/null

control || rm -rf "$LAB/data/worker-0" 2>/dev/null # The view's own mount point stays.
lab kill worker-0
must lab start worker-0
as_user "$W/program" unmount "$W/at" 2>"$W/said"
as_user "$W/program" mount "$W/at" >/dev/null 2>&1 || bug "the directory takes no new mount, and unmount said: $(cat "$W/said")"
held "the user has a view there again"
