#!/bin/bash
# agent.dir is the top of a local disk, where the site also keeps its tools in bin/ and images in layers/.
# `init` and `doctor` accept that, and the agent's first start deletes them. Breaks OPS10 and OPS11, in their intent.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source
echo hello >"$DATA/notes"
describe "$DATA" && node n1 11 "$BOTH" && worker w1
init && deploy source n1 && copy w1
must at n1 wait >/dev/null
theirs=$W/var/w1
! control || theirs=$W/var/other
paths=("$theirs/bin/prolog.sh" "$theirs/layers/base/image.tar")
for path in "${paths[@]}"; do mkdir -p "${path%/*}" && echo precious >"$path"; done
at w1 doctor >"$W/doctor" 2>&1
doctor=$?
FARSNAP_CONFIG=$W/etc/w1/farsnap.toml "$FARSNAP" agent >"$W/log/w1.log" 2>&1 </dev/null &
echo $! >"$W/pid/w1"
disown
decided() { agent_up w1 || gone "$(cat "$W/pid/w1")"; }
must within 20 decided
sleep 3
lost=$(for path in "${paths[@]}"; do grep -qsx precious "$path" || echo "${path#"$theirs"/}"; done | paste -sd' ')
[ -z "$lost" ] || bug "doctor exited with $doctor, and the agent then deleted files that it hadn't made: $lost"
held "the site's files stay"
