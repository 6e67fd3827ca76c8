#!/bin/bash
# A read gives its snapshot's bytes (B3, CHECK2). A worker's disk has cached a wrong block of d25255d's. While that worker is off, the recheck
# mends the stores, they are restarted, and the catalog node loses its disk. In the control the catalog node only restarts.
#   FARSNAP_OLD=PATH   the earlier release, already built
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/restores.bash"
wrong_block
must view old 0
upgrade
mkdir "$W/cache" && printf "[agent.disk]\ndirs = ['%s']\ncapacity = '200 MB'\n" "$W/cache" >>"$LAB/worker-0.toml"
must lab link cut >/dev/null
each start all
timeout -s KILL 30 cat "$W/old/version" >/dev/null 2>&1
sleep 5
each kill worker-0
must lab link heal >/dev/null
must within 90 sound
each kill store-0 store-1 && each start store-0 store-1
[ "$(seen 1)" = 2 ] || broken "the block wasn't mended"

if control; then each kill catalog-0; else each wipe catalog-0; fi
each start catalog-0
must within 90 sound
must on worker-1 wait >/dev/null
each start worker-0
got=$(seen 0)
[ -n "$got" ] || broken "no job runs: $(last_said)"
[ "$got" = 2 ] || bug "a new job on the worker that was off reads '$got' for '2'"
held "the worker reads the right bytes"
