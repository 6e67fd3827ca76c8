#!/bin/bash
# After an upgrade, one recheck mends the wrong blocks that an earlier release stored, and `status` and `doctor` show it until then (UP7).
# `read_rate` is set for it, as the changelog suggests. Meanwhile two new stores are added, and the two old ones are retired by the
# steps of deployment.md. Once nothing shows a recheck, jobs must read the snapshot's bytes. The control retires them after the recheck.
#   FARSNAP_OLD=PATH   d25255d, already built
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../operator/common.bash"
STORES=(s1 s2)
layout() { describe_copies "$W/images" && node c1 11 "$CATALOG" && worker w1 && for s in "${STORES[@]}"; do node "$s" "2${s#s}" "$STORE"; done; }
site_with_a_wrong_block

FARSNAP=$TESTED STORES=(s1 s2 s3 s4) SOURCE_KEYS="read_rate = '1 MB/s'"
layout && init --overwrite
stop source && deploy source
stop c1 s1 s2 && deploy c1 "${STORES[@]}"
stop w1 && deploy w1
must within 60 well c1
! control || { lift_cap && await_recheck c1; }
# A retirement that waits for the recheck gets it at full speed.
LIMIT=40 at c1 retire s1 s2 >/dev/null || { lift_cap && for s in s1 s2; do at c1 retire $s; done; } >/dev/null
stop s1 s2
lift_cap && await_recheck c1

for s in s3 s4; do ! at $s doctor | grep -q recheck || broken "doctor says that a recheck is due"; done
stop w1 && start w1
got=$(settings)
[ "$got" = "rate = 2" ] || bug "status and doctor show no recheck. The snapshot has 'rate = 2', and a new job reads '$got'"
held "the wrong block was replaced"
