#!/bin/bash
# A job can write just where its user could at the source (LAYER1). With --writable, it appends to a file of hers that has a second
# name. In the control the second name is a copy.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/users.bash"
btrfs_source
echo old >"$DATA/log"
if control; then cp "$DATA/log" "$DATA/other"; else ln "$DATA/log" "$DATA/other"; fi
must chown -R $ADA:$ADA "$DATA"
site
# shellcheck disable=SC2016
said=$(job --writable -- sh -c 'echo new >>"$FARSNAP_ROOT/log"' 2>&1) || bug "the job can't write its user's own file: $said"
held "the job wrote its file"
