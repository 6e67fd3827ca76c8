#!/bin/bash
# A rule that outgrows its room keeps those of its files that are unchanged (KEEP1). One has outgrown it by 2,000 moves, and the catalog node then gets an empty disk.
# A second rule is made for one of its files, and the first keeps nothing. In the control the second is for another file.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/rules.bash"
btrfs_source 1G
fill "$DATA/env" 5 1M && fill "$DATA/other" 1 1M && mkdir "$DATA/incoming"
head -c 60000000 /dev/urandom | split -a 4 -b 30000 - "$DATA/incoming/x"
up --source "btrfs:$DATA" --store-capacity 64MB --stores 1 --catalogs 1 --workers 1 --rtt 2ms 2>/dev/null
must on worker-0 keep --wait env >/dev/null
must mv "$DATA"/incoming/* "$DATA/env/"
must snap >/dev/null
stays() { must on worker-0 evict env >/dev/null 2>&1 && [ "$(missing 'env/f*')" = 0 ]; } # It spares kept files, as full stores do.
unfit() { must within 90 eval '[ "$(state_of /env 2>/dev/null)" = unfit ]' && sleep 5; } # The leader counts it again, and records its room.
unfit
must lab wipe catalog-0 && must lab start catalog-0
unfit
stays || bug "with a new disk, the rule has lost its files at once"
if control; then second=other/f1; else second=env/f1; fi
must on worker-0 keep --wait $second >/dev/null
within 20 eval '! stays' && bug "beside a rule for $second, evict drops $(missing 'env/f*') bytes that the first had"
held "the rule keeps what it had"
