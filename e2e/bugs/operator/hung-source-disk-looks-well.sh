#!/bin/bash
# Writes to the disk of source.dir hang, so no snapshot is taken. Thirty intervals later, `status` still says "all is well" at both
# sites. Breaks OPS1.
#   HUNG=data   the replicated file system hangs instead
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source
files "$DATA/d" 20
disk "$W/var/source" 2G
describe "$DATA" && must sed -i 's/^interval.*/interval = "3s"/' "$W/sites.toml"
node n1 11 "$BOTH" && init && deploy source n1
must at n1 wait >/dev/null

hung=$W/var/source
[ "${HUNG:-}" != data ] || hung=$FS
# Between rounds, where a source spends nearly all of its time.
must snapshot && sleep 1.5
on_exit "fsfreeze -u $hung"
control || must fsfreeze -f "$hung"
sleep 10
head_number() { at n1 status --json | jq .head.number; }
before=$(head_number)
noticed() { [ "$(head_number)" -gt "$before" ] || { [ -n "$(problems source)" ] && [ -n "$(problems n1)" ]; }; }
within 80 noticed || bug "no snapshot has come for 90 s. The source says '$(at source status | head -n 1)', and the node '$(at n1 status | head -n 1)'"
found=$(problems source)
control || must fsfreeze -u "$hung"
within 15 well n1 || bug "with the disk back, status has: $(problems n1)"
held "${found:-snapshots go on}"
