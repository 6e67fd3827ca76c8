#!/bin/bash
# A `directory` source has no hold command, which is the default. The site's tool prunes the snapshot of a running job,
# which gets EIO. Nothing was refused, and `status` had a note but no problem. The control has a hold command.
# Cause: Driver.runHold in internal/source/driver/directory/holds.go counts a snapshot as held when there is no command to run.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/deployed.bash"
btrfs_source 300M
SNAPS=$FS/snaps
mkdir "$SNAPS" "$W/holds"
# The site's tool.
printf '#!/bin/sh\ncase $1 in hold) touch "%s/${2##*/}" ;; *) rm -f "%s/${2##*/}" ;; esac\n' "$W/holds" "$W/holds" >"$W/tool"
chmod +x "$W/tool"
take() { echo "$1" >"$DATA/version" && must btrfs -q subvolume snapshot -r "$DATA" "$SNAPS/$1"; }
prune() { [ -e "$W/holds/$1" ] || btrfs -q subvolume delete "$SNAPS/$1"; }

take 1001
describe "[source.directory]
follow = '$SNAPS/*'
$(! control || printf "hold = ['%s', 'hold']\nrelease = ['%s', 'release']" "$W/tool" "$W/tool")"
machine 1 1
machine 2 1
deploy
mount_at job w0 2>"$W/said" || refused "$(last_line "$W/said")"
take 1002
must at source snapshot --wait >/dev/null
sleep 3
warning=$(for m in source cat; do at $m status --json; done | jq -r '.problems[] | .what + " " + .remedy' | grep -iE -m1 'hold|held|delet|prun')
[ -z "$warning" ] || refused "status had a problem beforehand: $warning"

prune 1001
got=$(timeout -s KILL 40 cat "$W/job/version" 2>&1 | sed "s|$W/||")
[ "$got" = 1001 ] || bug "with no earlier refusal or problem, pruning gave the job: ${got:-no answer}"
held "the job read its file after the pruning"
