#!/bin/bash
# A pin that can't have two copies "gets one copy of all that it would lose" (docs/internals/storage.md, DIR5, PIN1, B9). Its first copy has what the head lacks. That head stays
# for all of `kept_for`, and the site deletes it when it makes the next, so the file that changes then is lost. In the control the site deletes it only after the next try.
#   DOWN=1   there is room for two copies, but a store is down
#   DOWN=pause   it is paused
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/restores.bash"
. "$(dirname "$0")/once.bash"
copies_source
large=${DOWN:+20} large=${large:-40}
fill "$DATA/large" "${large}M" && fill "$DATA/small" 4M && cp "$DATA/small" "$W/expected"
copy 1
up --source "directory:$COPIES/*" --catalogs 1 --stores 2 --workers 1 --rtt 2ms --store-capacity 100MiB 2>/dev/null # A user has 30 MiB of each.
must view job 0 --pin job
[ -z "${DOWN:-}" ] || must lab "${DOWN/1/kill}" store-1
fill "$DATA/large" 1M && next 2
expire
must within 90 eval '[ "$(kept)" -ge $large ]'
must within 60 eval 'problems | grep -q "may delete snapshot"'
copied() { [ "$(kept)" = $((large + 4)) ] && sleep 2 && [ "$(kept)" = $((large + 4)) ]; }
control || within 40 copied

fill "$DATA/small" && echo 3 >"$DATA/version" && copy 3
control || rm -r "${COPIES:?}"/{1,2}
must snap >/dev/null
! control || { must within 60 released 2 && rm -r "${COPIES:?}"/{1,2}; }
case ${DOWN:-} in 1) must lab start store-1 ;; pause) must lab resume store-1 ;; esac
on catalog-0 evict --pin job /small >/dev/null 2>&1 # It spares evacuated data, as full stores do.
reads "$W/job/small" "$W/expected" || bug "the stores keep $(kept) MiB and have room for 60, but the job got: $WHY"
held "the pin reads"
