# A worker's cache keeps a block that was mended earlier

**Found by** the tester of the stores' fixes. A worker had cached a wrong block under ca881442, whose recheck then mended the stores. After the upgrade, new jobs there still read the wrong bytes.

**Promise.** A read gives its snapshot's bytes.

**Cause.** No store replaces anything now, so `Site.mended` stays 0, and with that seed the cache finds all that ca881442 put there.

**Test.** `e2e/bugs/upgrade/worker-cache-keeps-a-block-mended-earlier.sh`.

Open.
