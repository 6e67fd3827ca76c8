#!/bin/bash
# `agent --stop --erase-cache` erases a worker's cached contents, and the folder below a late mount is emptied (CACHE2, CACHE4). A worker comes up once without
# its cache disk, so jobs' contents go to the system's disk. At the next boot the disk is mounted before the agent starts. The erase then succeeds,
# but those contents stay below the mount point. In the control the disk is mounted while the agent runs.
. "$(dirname "$0")/../lib.sh"
btrfs_source 300M
{ echo PATIENT-RECORD && head -c 4M /dev/urandom; } >"$DATA/records"
chmod 600 "$DATA/records"
up --source "btrfs:$DATA" --catalogs 1 --stores 1 --workers 1 --rtt 5ms --disk-cache 100MB
lab kill worker-0
mkdir "$W/nvme"
must sed -i "s|^dirs = .*|dirs = ['$W/nvme']|" "$LAB/worker-0.toml"
must lab start worker-0
cached() { grep -rqa PATIENT-RECORD "$W/nvme"; }
must on worker-0 run --at "$W/at" -- cat "$W/at/records" >/dev/null
must within 10 cached
control || must on worker-0 agent --stop >/dev/null
disk "$W/nvme" 200M
control || must lab start worker-0
sleep 3
on worker-0 agent --stop --erase-cache >"$W/said" 2>&1 || held "the erase fails: $(cat "$W/said")"
must within 10 umount "$W/nvme"
! cached || bug "the erase said '$(paste -sd' ' "$W/said")', but $(du -sk "$W/nvme" | cut -f1) KiB of a private file stay on the system's disk"
held "nothing is left"
