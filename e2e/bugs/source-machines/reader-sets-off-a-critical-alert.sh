#!/bin/bash
# The critical alert FarsnapSourceFillingUp means that the source will be full within six hours (OPS6).
# A healthy source with an almost empty disk has two machines, and every daemon is scraped, as the rules ask.
# No alert may fire. The control scrapes all but the reader. It needs promtool.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../operator/common.bash"
btrfs_source
files "$DATA/d" 5
describe_team && node n1 11 "$BOTH"$'\n'"status = '$NET.11:7480'" && node s2 12 "$STORE" && worker w1
site_snapshot 1
init && deploy source source2 n1 s2 w1
must within 20 at source handover --first >/dev/null 2>&1
must at w1 wait >/dev/null
must settle n1
sleep 25 # The gauges are set every 10 s.
[ -z "$(problems source2)" ] || broken "status has: $(problems source2)"

scraped=("$NET.1:7480" "$NET.11:7480")
control || scraped+=("$NET.2:7480")
firing=$(alerts "${scraped[@]}") || broken "promtool"
[ -z "$firing" ] || bug "status says that all is well, and this fires: $firing"
held "no alert fires"
