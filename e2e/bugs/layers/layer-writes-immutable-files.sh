#!/bin/bash
# A job can write just where its user could at the source. There, raw data is guarded with chattr +i. A job with a layer overwrites it,
# and DIR keeps that. In the control it is guarded by its mode.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/users.bash"
btrfs_source
echo measured >"$DATA/raw"
chown -R $ADA:$ADA "$DATA"
if control; then chmod 444 "$DATA/raw"; else must chattr +i "$DATA/raw"; fi
site
! as_ada sh -c "echo spoilt >'$DATA/raw'" 2>/dev/null || broken "the source allows the write"
must job "--writable=$HOME_DIR/kept" --writable-size 64MiB -- sh -c "(echo spoilt >'$W/at/raw') 2>/dev/null; true"
[ ! -e "$HOME_DIR/kept/raw" ] || bug "the job overwrote a file that the source guards, and that was kept"
held "the write was refused"
