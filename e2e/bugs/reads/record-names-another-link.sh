#!/bin/bash
# --record lists each file whose contents the job read, and a rule made from that list keeps them in each new snapshot. Here a job reads
# model.bin, which is a hard link to a numbered checkpoint. The list has only the checkpoint's name. Once that is pruned, the rule says
# `kept`, but the job's file is evicted, and the job can't run in an outage. The control has a copy in place of the link.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/users.bash"
btrfs_source
mkdir "$DATA/run"
head -c 3M /dev/urandom >"$DATA/run/epoch-7.bin"
must "$(control && echo cp || echo ln)" "$DATA/run/epoch-7.bin" "$DATA/run/model.bin"
site
must job --record inputs.txt -- cmp "$W/at/run/model.bin" "$DATA/run/model.bin"
must ada keep --from inputs.txt >/dev/null
rm "$DATA/run/epoch-7.bin"
must snap >/dev/null
sleep 3
state=$(ada keep --list --wait | sed -n 2p | tr -s ' ') || broken "keep --list failed"
on worker-0 evict run/model.bin >/dev/null 2>&1
must lab link cut >/dev/null
must lab kill worker-0
must lab start worker-0
job --read-timeout 5s -- cmp "$W/at/run/model.bin" "$DATA/run/model.bin" ||
	bug "the job read run/model.bin, and the list has only $(cat "$HOME_DIR/inputs.txt"); the rule is [$state], and the file is cold"
held "the list has $(xargs <"$HOME_DIR/inputs.txt"), and the file is kept"
