#!/bin/bash
# A user gets a view only if they could reach the tree at the source (SEC2, DIR12). Under c593eaaa a user pins a copy in a folder that only root may enter.
# After the upgrade that user can still copy the pin, and share it, so that a second user reads the files. In the control the pin is made after the upgrade.
#   FARSNAP_LAST=PATH   that release, already built
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/restores.bash"
use_release c593eaaa "${FARSNAP_LAST:-}"
copies_source
chmod 700 "$COPIES"
echo secret >"$DATA/file"
must cp -a "$DATA" "$COPIES/.new" && sleep 0.05 && must mv "$COPIES/.new" "$COPIES/1"
up --source "directory:$COPIES/*" --catalogs 1 --stores 2 --workers 1 --rtt 2ms
control || must user 1001 pin old >/dev/null

each kill all
FARSNAP=$TESTED
state_keeping "$LAB/source.toml"
each start all
gets() { user "$1" run --at "$W/at" "${@:3}" -- cat "$W/at/file" 2>&1 | grep -q "$2"; }
within 40 gets 1002 "permission denied" || broken "new views aren't refused"
! control || user 1001 pin old >/dev/null 2>&1
{ user 1001 pin new --like old --share --for 90d && user 1001 unpin old; } >/dev/null 2>&1
! gets 1002 '^secret' --pin @1001/new || bug "uid 1002, who never had a pin, reads the closed folder through one that was made after the upgrade"
! gets 1001 '^secret' --pin old || bug "uid 1001 still reads the closed folder"
held "no user reads the closed folder"
