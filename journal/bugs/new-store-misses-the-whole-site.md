# A new store misses that the site is whole

**Found by** the record of clients' requests. After a restore of both catalogs, a read of a lost file waited in place of failing.

**Cause.** A new store asked ever more rarely whether the site lists every store, and the restore came between two questions. The catalog nodes then can't tell it for a pin lifetime.

**Fix.** It also asks at each change of its copy of the pins.

**Tests.** The script.

**Cost.** None.
