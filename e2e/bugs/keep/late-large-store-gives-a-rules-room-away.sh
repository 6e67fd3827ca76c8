#!/bin/bash
# No rule takes the room that another has. An older rule has outgrown its room, and a newer one is kept. The site restarts, and the largest
# of its stores comes up a few seconds after the others. The older rule now has the newer one's room, for good. In the control all stores are up first.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../operator/common.bash"
btrfs_source 1G
describe "$DATA" && node c1 11 "$CATALOG" && node s1 21 'store = "256 MB"' && node s2 22 'store = "400 MB"' && node s3 23 'store = "256 MB"' && worker w1
init && deploy source c1 s1 s2 s3 w1
must at w1 wait >/dev/null
must settle c1
rules() { at w1 keep --list --json; }
state_is() { [ "$(rules | jq -r --arg name "$1" '.rules[] | select(.name == $name) | .state')" = "$2" ]; }
part=$(($(rules | jq .room_bytes) / 100))
files "$DATA/logs" 5 $part && files "$DATA/env" 85 $part && must snapshot
must at w1 keep --wait logs >/dev/null
must at w1 keep --wait env >/dev/null
files "$DATA/logs" 30 $part && must snapshot
must within 20 state_is /logs unfit
must state_is /env kept
sleep 5 # The leader records each rule's room.

stop c1 s1 s2 s3
if control; then start s1 s2 s3 && sleep 3 && start c1; else start c1 s1 s3; fi
rules >/dev/null 2>&1 && sleep 5
control || start s2
within 60 eval '[ "$(($(rules | jq .room_bytes) / 100))" = $part ]' || broken "the stores' room has changed"
within 20 state_is /env kept && held "the newer rule is still kept"
must at w1 evict env >/dev/null 2>&1
bug "with all stores back: $(rules | jq -r '[.rules[] | .name + " is " + .state] | join(", ")'); evict took $(cold_bytes w1 env) bytes of /env"
