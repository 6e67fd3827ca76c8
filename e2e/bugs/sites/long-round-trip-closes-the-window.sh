#!/bin/bash
# On a link whose round trip is over a second, as by satellite, the window stays at its least, 1 MiB, however fast the link is.
# Breaks link.md, by which the source keeps the link full. In the control the round trip is 0.6 s.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source-holds/common.bash"
copies_source
fill "$DATA/f" 150M && publish 1000
if control; then rtt=600ms; else rtt=1100ms; fi
small_up --source "directory:$COPIES/*" --rtt $rtt --rate 200Mbit/s
must view job 0
began=$SECONDS
reads "$W/job/f" "$DATA/f" 60 || bug "at 200 Mb/s, 150 MiB gave $WHY, and $(($(lab link stats | jq .bytes_to_destination) >> 20)) MiB had crossed"
held "150 MiB took $((SECONDS - began)) s"
