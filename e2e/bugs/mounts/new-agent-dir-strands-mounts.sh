#!/bin/bash
# An operator gives the agent another `agent.dir`, as when its disk is full, and restarts it. Reads in the earlier mounts wait for ever,
# `status` has no problem, and `unmount` denies them. Breaks MOUNT5, MOUNT8 and MOUNT13. In the control the directory stays.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../clients/common.bash"
btrfs_source
echo one >"$DATA/file"
up --source "btrfs:$DATA" --catalogs 1 --stores 1 --workers 1
must view at 0
must cp "$LAB/worker-0.toml" "$LAB/before.toml"
on_exit "on worker-0 agent --stop; on before agent --stop"

lab kill worker-0
control || must sed -i "/^dir = /s,data/worker-0,data/roomy," "$LAB/worker-0.toml"
lab start worker-0 || { ! control && held "the agent refused to start"; } || broken "the agent didn't start"
background cat "$W/at/file" >/dev/null 2>&1
within 30 gone $! && held "the read ended"
[ -z "$(problems worker-0)" ] || held "status says: $(problems worker-0)"
bug "the read waits, status has no problem, and unmount says: $(LIMIT=20 on worker-0 unmount "$W/at" 2>&1)"
