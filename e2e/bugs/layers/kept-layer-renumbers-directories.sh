#!/bin/bash
# A job with a layer works as it would at the source. Under --writable=DIR a directory gets a new inode number whenever the kernel
# has forgotten it, as it does when memory is short. So tar, halfway through an environment, takes one for renamed, and fails.
# A remount with no change stands in for short memory, since it drops only this mount's unused names. The control has a layer without a DIR.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/users.bash"
btrfs_source
chown $ADA:$ADA "$DATA"
mkdir -p "$W/pack/env/bin" "$W/pack/env/lib"
ln -s ../lib/tool "$W/pack/env/bin/tool"
head -c 2M /dev/urandom >"$W/pack/env/lib/tool"
must tar -C "$W/pack" --sort=name -cf "$W/env.tar" env
site
background job "--writable$(control || echo "=$HOME_DIR/kept")" --writable-size 64MiB -- sh -c \
	"{ head -c 1M '$W/env.tar'; touch ~/ready; until [ -e '$W/go' ]; do sleep 0.2; done; tail -c +1048577 '$W/env.tar'; } | tar -C '$W/at' -x" 2>"$W/said"
running=$!
must within 60 test -e "$HOME_DIR/ready"
forget_names
touch "$W/go"
wait $running || bug "tar failed: $(head -1 "$W/said")"
held "tar unpacked the environment"
