#!/bin/bash
# Jobs keep their own pins with `pin --for`. Later jobs get their ids and take the names, and `--like` reaches the first pins by id.
# Pins outlive a wipe of the catalog nodes, but each of those is then lost with even odds. Breaks PIN7 and PIN11. The control only restarts.
. "$(dirname "$0")/common.bash"
. "$(dirname "$0")/../lib.sh"
JOBS=16
btrfs_source 500M
echo v1 >"$DATA/version"
site
CRED_EXPIRE=5 SWEEP=1h slurm # No sweep runs, so the first jobs stay tied, as if they had only just ended.
kept() { as 0 farsnap pins --json | jq 'map(select(.name // "" | startswith("slurm/"))) | length'; }
# round TOTAL: runs the jobs, after which so many pins are kept.
round() {
	for _ in $(seq $JOBS); do must submit 'farsnap pin "$FARSNAP_PIN" --for 30d' >/dev/null; done
	within 40 eval '[ "$(kept)" = '"$1"' ]' || broken "$(kept) pins are kept, not $1: $(grep -h farsnap: "$OUT"/*.log | tail -n 1)"
	must within 30 idle
}
on_first() { as 0 farsnap pins --json | jq 'map(select(.snapshot.number == 1 and (.name // "" | startswith("slurm/")))) | length'; }
round $JOBS
echo v2 >"$DATA/version" && must snap >/dev/null
sleep 8 # The nodes forget the jobs' credentials.
controller=$(cat "$W/slurm/slurmctld.pid")
kill "$controller" && within 20 test ! -e "/proc/$controller/exe" || broken "stop slurmctld"
rm -rf "${W:?}/slurm/state"
daemon slurmctld slurmctld -D
within 40 idle || broken "Slurm's nodes aren't idle"
round $((2 * JOBS))
must test "$(on_first)" = $JOBS

must lab "$(control && echo kill || echo wipe)" catalog-0 >/dev/null
must lab start catalog-0 >/dev/null
must within 60 eval 'as 0 farsnap pin after >/dev/null 2>&1'
within 5 eval '[ "$(on_first)" = $JOBS ]' || bug "$(on_first) of the $JOBS pins that were kept for 30 days are left"
held "all kept pins are left"
