#!/bin/bash
# A pin of a subtree in a group's closed directory is shared. A user outside the group joins it with `--subtree /`, and the refusal
# tells them the path. Breaks SEC10 and SEC5. In the control they give another subtree.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../clients/common.bash"
btrfs_source
mkdir -p "$DATA/closed/secret-name" && chmod 750 "$DATA/closed"
up --source "btrfs:$DATA" --catalogs 1 --stores 1 --workers 1
must cp "$FARSNAP" "$W/program"
must on worker-0 pin --share --subtree closed/secret-name team >/dev/null

as_user "$W/program" run --at "$W/at" --pin @0/team --subtree "$(control && echo other || echo /)" true 2>"$W/said" && broken "the job ran"
! grep -q secret-name "$W/said" || bug "the outsider was told: $(cat "$W/said")"
held "the outsider was told: $(cat "$W/said")"
