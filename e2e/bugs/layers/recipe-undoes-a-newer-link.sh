#!/bin/bash
# The manual says that its rsync spares files that are newer at the source. A job points the link `latest` at run 2, and later someone at
# the source points it at run 3. rsync puts it back to run 2. In the control `latest` is a regular file.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/users.bash"
btrfs_source
chown $ADA:$ADA "$DATA"
site
# shellcheck disable=SC2016
point=$(control && echo 'echo "$1" >"$0"' || echo 'ln -sfn "$1" "$0"')
must job "--writable=$HOME_DIR/trial" --writable-size 64MiB -- sh -c "$point" "$W/at/latest" run-2
sleep 3
must as_ada sh -c "$point" "$DATA/latest" run-3
send_home || held "rsync failed, and said so"
now=$(readlink "$DATA/latest" || cat "$DATA/latest")
[ "$now" = run-3 ] || bug "the source's newer link to run-3 now leads to $now"
held "the source's newer change was spared"
