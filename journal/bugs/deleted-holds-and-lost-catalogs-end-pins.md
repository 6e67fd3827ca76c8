# Deleted holds and lost catalogs end pins

Found by the record of clients' calls, with seed 180012. Every hold was deleted, both catalogs were lost soon after, and pins ended though no store was lost.

**Cause.** The catalog's copy was believed only if one of its snapshots was still held.

**Fix.** A snapshot's UUID that a destination's pin names proves it too.

**Test.** The script.
