#!/bin/bash
# The source releases each snapshot when its last need ends (HOLD1, DIR8). After a late `release` the new taker renews its holds again and again,
# and the site rotates while one such `hold` is on its way. In the control it rotates just after that.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source/common.bash"
. "$(dirname "$0")/rotation.bash"
stalled_release
must on reader-0 handover >/dev/null
end_release
for _ in 1 2; do rotate && must on reader-0 snapshot --wait >/dev/null; done
free() { ! site_holds "$COPIES/$1"; }
must within 20 free hourly.1
sed -i "1a [ \"\$1 \${2##*/}\" != 'hold hourly.2' ] || ! mkdir $W/sent 2>/dev/null || sleep 1" "$W/mark"
within 30 test -d "$W/sent" || held "nothing is renewed"
! control || sleep 1.3
rotate
must on reader-0 snapshot --wait >/dev/null
within 20 free hourly.2 || bug "the site can't prune a copy that nothing needs; the source lists only the holds $(holds reader-0)"
held "the copy can be pruned"
