#!/bin/bash
# A job keeps its own pin with `pin --for`, and ends. Slurm's ids then start again. The new job with that id must get a pin of its
# own, but joins the kept one and silently reads the old tree. Breaks SLURM2 and B2. In the control the first job keeps a copy.
. "$(dirname "$0")/common.bash"
. "$(dirname "$0")/../lib.sh"
btrfs_source 500M
echo v1 >"$DATA/version"
site
CRED_EXPIRE=5 slurm
keep='farsnap pin "$FARSNAP_PIN" --for 30d'
! control || keep='farsnap pin paper --like "$FARSNAP_PIN" --for 30d'
first=$(submit "$keep") || broken "sbatch"
within 60 said "$first" 'kept for 30d' || broken "the job didn't keep its pin: $(log "$first")"
must within 30 over "$first"
echo v2 >"$DATA/version" && must snap >/dev/null
sleep 8 # The sweep sees the job's end, and the nodes forget its credential.
controller=$(cat "$W/slurm/slurmctld.pid")
kill "$controller" && within 20 test ! -e "/proc/$controller/exe" || broken "stop slurmctld"
rm -rf "${W:?}/slurm/state"
daemon slurmctld slurmctld -D
within 40 idle || broken "Slurm's nodes aren't idle"
second=$(submit "cat $AT/version >second") || broken "sbatch"
must test "$second" = "$first"
within 60 test -s "$OUT/second" || bug "the new job didn't run: $(log "$second")"
[ "$(cat "$OUT/second")" = v2 ] || bug "with v2 applied, a new job read $(cat "$OUT/second")"
held "the new job read v2"
