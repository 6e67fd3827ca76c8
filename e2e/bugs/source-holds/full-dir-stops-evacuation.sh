#!/bin/bash
# The disk under source.dir fills, and a job starts. The source then fails each of the destination's calls, since it can't write its
# ledger. So holds that are over the budget aren't evacuated, though the link is up and the stores have room.
# Breaks HOLD8 and HOLD9; failures.md says that such a disk costs only new snapshots. In the control the disk has room.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 1G
fill "$DATA/f" 8M && cp "$DATA/f" "$W/expected" && fill "$DATA/cold"
small_up --source "btrfs:$DATA" --hold-budget 500MB
own_disk source 100M
must view job 0 --pin job
fill "$DATA/f" 8M && must snap >/dev/null
sleep 3

# The holds pass their budget during an outage.
lab kill source
must lab link cut
must sed -i "s/^ *hold_budget.*/hold_budget = '1 MB'/" "$LAB/source.toml"
must lab start source
over() { [[ $(problems) == *"over the budget"* ]]; }
must within 60 over
control || fill_disk "$LAB/data/source"
must on worker-0 pin another >/dev/null
must lab link heal
# The catalog can't be copied from a full disk, so the evacuated pin's hold stays until the tree's file system needs its room.
evacuated() { on source holds --json | jq -en 'input | all(.number != 1 or .reasons == ["backup"])' >/dev/null; }
within 60 evacuated || bug "the pin isn't evacuated 60 s after the link's return; status: $(problems catalog-0)"
control || nearly_fill 40
within 60 is_released 1 || bug "snapshot 1 is still held; status: $(problems catalog-0)"
reads "$W/job/f" "$W/expected" || bug "the job's read gave: $WHY"
held "the pin was evacuated"
