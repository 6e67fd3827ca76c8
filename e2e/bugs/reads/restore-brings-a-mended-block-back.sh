#!/bin/bash
# A read gives its snapshot's bytes (B3, CHECK2). A worker's disk has cached a wrong block of d25255d's. The recheck mends the stores,
# and the worker reads right. Later the stores are restarted, and the catalog node loses its disk. The worker must still read right.
# In the control the catalog node only restarts.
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
must lab link heal >/dev/null
must within 90 sound
each kill worker-0 store-0 store-1 && each start worker-0 store-0 store-1
[ "$(seen 0)" = 2 ] || broken "the block wasn't mended"

if control; then each kill catalog-0; else each wipe catalog-0; fi
each start catalog-0
must within 90 sound
must on worker-0 wait >/dev/null
each kill worker-0 && each start worker-0
got=$(seen 0)
[ -n "$got" ] || broken "no job runs: $(last_said)"
[ "$got" = 2 ] || bug "the worker had read the mended block, but a new job there now reads '$got' for '2'"
held "the worker reads the right bytes"
