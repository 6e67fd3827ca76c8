#!/bin/bash
# The leading catalog node hangs as it stores a snapshot's tree, while etcd's files work. It keeps the lead, and snapshots stop.
# When all nodes hang so, the source says that all is well. In the control nothing hangs.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/health.bash"
btrfs_source 300M
echo 1 >"$DATA/version"
up --source "btrfs:$DATA" --stores 2 --workers 1 --rtt 5ms
must within 60 sound
must snap >/dev/null
leader=$(on worker-0 status --json | jq -er 'first(.nodes[] | select(.state == "leader") | .name)') || broken "no leader"

hang() {
	disk "$LAB/data/$1/incoming" 200M
	! control || return 0
	on_exit "fsfreeze -u $LAB/data/$1/incoming"
	must fsfreeze -f "$LAB/data/$1/incoming"
}
hang "$leader"
echo 2 >"$DATA/version"
LIMIT=60 snap >/dev/null 2>&1 || bug "no snapshot was applied in 60 s, though two catalog nodes of three are well"
control || [[ $(problems worker-0) == *"disk of catalog node \"$leader\""* ]] || bug "status doesn't name the disk of $leader: $(problems worker-0)"

for node in catalog-{0,1,2}; do [ "$node" = "$leader" ] || hang "$node"; done
echo 3 >"$DATA/version"
must on source snapshot >/dev/null
source_complains() { [[ $(problems source) == *"hasn't applied"* ]]; }
if control; then
	! within 40 source_complains || bug "with all well, the source says: $(problems source)"
else
	within 60 source_complains || bug "snapshots have stopped for 60 s; the source's problems: $(problems source)"
fi
held "snapshots went on while they could, and status told the truth"
