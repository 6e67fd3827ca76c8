#!/bin/bash
# The catalog node comes back for a moment with the disk that it had in an earlier set-up. The store asks it which contents are dead,
# and drops all that it has. Breaks B7, READ5. The control brings it back with an old disk of this set-up.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
trial
for i in 1 2 3; do echo "$i" >"$FS/trial/n" && must snapshot; done
stop c1 w2 && must cp -a "$W/var/c1" "$W/old"
start c1
describe_again s1 w2 && deploy source c1 w1
copy s1 && sed -i "/^\[node.store\]/a reclaim_interval = '1s'" "$W/etc/s1/farsnap.toml" && start s1
must at w1 wait >/dev/null
want=$(sums "$DATA")
[ "$(LIMIT=30 at w1 run --at "$W/at" -- cat "$W/at/which")" = real ] || broken "the first job"
must mount_at job w1 --pin job
[ "$(sums "$W/job")" = "$want" ] || broken "the first read"
must at w1 unmount "$W/job" >/dev/null
must at w1 agent --stop >/dev/null

stop source c1 && must mv "$W/var/c1" "$W/right"
if control; then must cp -a "$W/right" "$W/var/c1"; else must mv "$W/old" "$W/var/c1"; fi
start c1 && sleep 8 && stop c1
rm -rf "$W/var/c1" && must mv "$W/right" "$W/var/c1"
start c1 w1
must mount_at job w1 --pin job
[ "$(sums "$W/job")" = "$want" ] || bug "with the source down, the pin's hydrated files can't be read"
held "the hydrated files are still there"
