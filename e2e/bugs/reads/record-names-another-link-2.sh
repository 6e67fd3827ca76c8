#!/bin/bash
# --record lists each file whose contents the job read, so that `warm --from` fetches them before the next run. Here the job reads
# today's shards, of which the unchanged ones are hard links to yesterday's, after it has listed both days. The list names yesterday's.
# When today's are written anew, warm exits with 0 and leaves all of them cold. The control has copies in place of the links.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/users.bash"
btrfs_source
mkdir "$DATA/today"
write() { for i in $(seq 8); do rm -f "$DATA/today/s$i" && head -c 300K /dev/urandom >"$DATA/today/s$i"; done; }
write
must cp "$(control && echo -a || echo -al)" "$DATA/today" "$DATA/yesterday"
site
must job --record inputs.txt -- sh -c "cd '$W/at' && ls -l today yesterday >/dev/null && cat today/* >/dev/null"
write
must snap >/dev/null
must ada warm --from inputs.txt >/dev/null
must lab link cut >/dev/null
job --read-timeout 5s -- cat "$W/at/today/s1" >/dev/null ||
	bug "the job read only today's 8 files, and the list has $(grep -c ^today/ "$HOME_DIR/inputs.txt") of those and $(grep -c ^yesterday/ "$HOME_DIR/inputs.txt") of yesterday's"
held "the list has today's files, and they were warmed"
