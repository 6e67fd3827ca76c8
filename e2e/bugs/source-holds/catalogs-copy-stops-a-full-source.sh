#!/bin/bash
# The disk under source.dir fills, and an evacuation begins. Every 2 s the source tries to copy its catalog, and each try adds to that
# database's manifest. Once its last block is full, the source exits, and cold reads wait.
# Breaks failures.md ("cold reads and releases go on"). In the control the disk has room.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 1G
fill "$DATA/f" 8M && cp "$DATA/f" "$W/expected" && fill "$DATA/cold"
# With `follow`, a restart takes no snapshot, so the ledger stays as it is until the evacuation begins.
take() { must btrfs -q subvolume snapshot -r "$DATA" "$FS/site-$1"; }
take 1
small_up --source "btrfs:$DATA" --follow "$FS/site-*" --hold-budget 500MB
own_disk source 100M
must view job 0 --pin job
fill "$DATA/f" 8M && take 2 && must snap >/dev/null && must btrfs -q subvolume delete "$FS/site-1"
sleep 3

# The holds pass their budget during an outage.
lab kill source
must lab link cut
must sed -i "s/^ *hold_budget.*/hold_budget = '1 MB'/" "$LAB/source.toml"
must lab start source
over() { [[ $(problems) == *"over the budget"* ]]; }
must within 60 over
control || fill_disk "$LAB/data/source"
must lab link heal
# A block of this disk has 1 KiB, which lasts for about two minutes.
settled() { ! alive source || is_released 1 2>/dev/null; }
within 200 settled
alive source || bug "the source has exited: $(grep ERROR "$LAB/logs/source.log" | head -n 1 | cut -d' ' -f3- | sed "s|$W/||g")"
reads "$W/job/cold" "$DATA/cold" || bug "the job's read gave: $WHY"
held "the source runs, and the job reads"
