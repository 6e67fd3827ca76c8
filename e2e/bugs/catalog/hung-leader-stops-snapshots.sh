#!/bin/bash
# Writes to etcd's database hang on the leading catalog node (by strace), as when its disk hangs during a commit. Raft goes
# on sending heartbeats, so nobody takes over and snapshots stop; failures.md promises about 20 s. The control's writes go through.
# Cause: Replica.canLeadLocked in internal/meta/replica/giveway.go counts disk errors, but not a commit that never returns.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/health.bash"
btrfs_source 300M
echo 1 >"$DATA/version"
up --source "btrfs:$DATA" --stores 2 --workers 1 --rtt 5ms
must within 60 sound
must snap >/dev/null
leader=$(on worker-0 status --json | jq -er 'first(.nodes[] | select(.state == "leader") | .name)') || broken "no leader"
id=$(pid "$leader")
db=$(readlink "/proc/$id"/fd/* | grep -m1 '/member/snap/db$') || broken "$leader has no member/snap/db open"

hang=(-e inject=pwrite64:delay_enter=600s)
! control || hang=()
background strace -f -qq -o "$W/writes" -p "$id" -P "$db" -e trace=pwrite64 -e signal=none "${hang[@]}"
on_exit "kill -9 $!"
disown
traced() { ! grep -qs '^TracerPid:.0$' "/proc/$id"/task/*/status; }
must within 10 traced

for version in 2 3 4; do # The first may be applied before the next commit.
	echo $version >"$DATA/version"
	end=$((SECONDS + 60))
	applied() { LIMIT=$((end > SECONDS ? end - SECONDS : 1)) snap >/dev/null 2>&1; }
	within 60 applied ||
		bug "no snapshot was applied in 60 s, though two catalog nodes of three are well; the source's problems: $(problems source)"
	sleep 1
done
grep -q pwrite64 "$W/writes" || broken "$leader never wrote to its database"
held "three snapshots were applied"
