#!/bin/bash
# A `directory` source has no hold command, and states that it keeps snapshots for 40 s. A job outlasts its snapshot, which the site
# deletes on time, and must still read its cold files. The head then nears its own end, which `status` must say. The control deletes nothing.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source-answers/common.bash"
snapshots_source 300M
take 0
small_up --source "directory:$SNAPS/*" --interval 5s
lab kill source
must sed -i "s/kept_for = .*/kept_for = '40s'/" "$LAB/source.toml"
must lab start source

echo 1 >"$DATA/version" && take 1
end=$((SECONDS + 40))
must within 15 try_snap
must view job 0
echo 2 >"$DATA/version" && take 2
sleep $((end - SECONDS))
control || must btrfs -q subvolume delete "$SNAPS/1"
got=$(says "$W/job/version")
[ "$got" = 1 ] || bug "the job got: ${got:-no answer}; status: $(problems)"
warns() { [[ $(problems) == *"may delete snapshot"* ]]; }
within 30 warns || bug "the head is about to be deleted, and status says: $(problems)"
held "the job read its file, and status named the head"
