#!/bin/bash
# After an upgrade from c593eaaa, blocks move once, and nothing is evicted for them (UP4). Four stores are full, so some blocks lack their
# second copy. Each is due about as much as it has, and the move must end. In the control the stores have room for all.
#   FARSNAP_OLD=PATH   c593eaaa, already built
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../operator/common.bash"
use_release c593eaaa
btrfs_source
mkdir "$DATA/all"
must python3 - "$DATA/all" <<-'END'
	import os, sys
	os.chdir(sys.argv[1])
	for i in range(15000):
	    open(f"f{i}", "wb").write(os.urandom(16000))
	    for _ in range(63): # Files with close inode numbers would share their stores.
	        os.close(os.open(".", os.O_TMPFILE | os.O_WRONLY))
END
NODES=(c1 s1 s2 s3 s4) size=100
! control || size=200
describe "$DATA" && node c1 11 "$CATALOG"
for i in 1 2 3 4; do node s$i 2$i "store = '$size MB'"$'\nstore_cache = "8 MiB"'; done
worker w1
init && deploy source "${NODES[@]}" w1
must at w1 wait >/dev/null
must settle c1
at w1 warm all >/dev/null 2>&1 # It fails unless all fits.
must settle c1
before=$(cold_bytes w1 all)

FARSNAP=$TESTED
stop source && start source
stop "${NODES[@]}" && start "${NODES[@]}"
stop w1 && start w1
finished() { find "$W"/var/s? -name grouped | wc -l; }
within 90 eval '[ "$(finished)" = 4 ]' || bug "$(finished) of 4 stores have moved their blocks"
must settle c1
[ "$(cold_bytes w1 all)" = "$before" ] || bug "$before bytes were cold before the upgrade, and $(cold_bytes w1 all) after it"
held "all stores have moved their blocks, and none is lost"
