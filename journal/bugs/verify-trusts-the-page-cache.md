# `verify` trusts the page cache

**Found by** the tester of the operator's tools. It called a damaged store and catalog `sound` while Linux had their files in memory.

**Cause.** Both were read through the page cache.

**Fix.** A store's audits and scrubs read with `O_DIRECT`. A catalog's tables are dropped from the cache before they are checked.

**Tests.** The script.

**Cost.** Small blocks are verified without read-ahead.
