#!/bin/bash
# A job's hold has been broken, and it reads its unchanged files from the next. `holds break --dry-run` of that
# one doesn't name the job, though breaking it costs the job those files. Breaks HOLD10.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source
files "$DATA/a" 1 && files "$DATA/b" 1
describe "$DATA" && node n1 11 "$BOTH" && worker w1
init && deploy source n1 w1
must at w1 wait >/dev/null
must mount_at v w1 --pin training
echo 2 >"$DATA/log" && must snapshot
must at w1 pin scratch >/dev/null
files "$DATA/a" 1 && files "$DATA/b" 1 && must snapshot
named() { at source holds | grep -q scratch; }
must within 20 named
holds=(1 2)
if ! control; then
	must at source holds break 1 >/dev/null
	sleep 3
	must timeout 20 cat "$W/v/a/f1" >/dev/null
	holds=(2)
fi
said=$(at source holds break --dry-run "${holds[@]}") || broken "the dry run failed"
must at source holds break "${holds[@]}" >/dev/null
error=$(timeout 30 cat "$W/v/b/f1" 2>&1 >/dev/null) && held "the job isn't hurt"
grep -q training <<<"$said" || bug "the dry run named only $(tail -n 1 <<<"$said" | xargs), but the job training, which had lost no file, now gets: ${error##*: }"
held "the dry run names the job that it hurts"
