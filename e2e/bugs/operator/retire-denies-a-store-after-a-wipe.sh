#!/bin/bash
# The catalog node is wiped, and `retire` is run before a live store has enrolled again. It says that the site has no such node,
# or that no other store could take over. Breaks STORE17, CAT13. A pause makes the store late. The control waits for it first.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source
files "$DATA/d" 20
describe "$DATA" && node c1 11 "$CATALOG" && node s1 21 "$STORE" && node s2 22 "$STORE" && node s3 23 "$STORE" && worker w1
init && deploy source c1 s1 s2 s3 w1
must at w1 wait >/dev/null
must mount_at job w1
[ "$(sums "$W/job")" = "$(sums "$DATA")" ] || broken "the first read"
must within 60 well c1

# retire_after_a_wipe STORE LATE-STORE...
retire_after_a_wipe() {
	local s
	must at w1 run --at "$W/at" -- true
	for s in "${@:2}"; do signal STOP "$s"; done
	stop c1 && rm -rf "$W/var/c1" && start c1
	resume() { sleep 8 && for s; do signal CONT "$s"; done; }
	if control; then resume "${@:2}" && sleep 8; else background resume "${@:2}"; fi
	sleep 3
	LIMIT=120 at c1 retire "$1" >"$W/said" 2>&1 || bug "retire $1, with ${*:2} late: $(tail -n 1 "$W/said")"
	stop "$1"
}
retire_after_a_wipe s3 s3
retire_after_a_wipe s2 s1
[ "$(sums "$W/job")" = "$(sums "$DATA")" ] || bug "the job's view has changed"
! LIMIT=30 at c1 retire s9 2>"$W/said" && grep -q 'no node named "s9"' "$W/said" || bug "a wrong name isn't refused: $(cat "$W/said")"
held "retire waited for the stores"
