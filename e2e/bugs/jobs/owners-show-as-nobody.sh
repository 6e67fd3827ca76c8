#!/bin/bash
# Part of K39. Under no_new_privs, an ordinary user's `run` shows other users' files as nobody's. The control may gain privileges.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../clients/common.bash"
btrfs_source
echo one >"$DATA/file" && chown 5001 "$DATA/file"
up --source "btrfs:$DATA" --workers 1 --catalogs 1 --stores 1
# shellcheck disable=SC2046 # A control has one argument less.
owner=$(as_user $(control || echo --no-new-privs) "$FARSNAP" run --at "$W/at" -- stat -c %u "$W/at/file" 2>/dev/null) || broken "the job failed"
[ "$owner" = 5001 ] || bug "the file of user 5001 shows as that of $owner"
held "the file shows its owner"
