# A second reader evicts only copies

**Found by** the tester of the stores' fixes. After a retirement, two full stores had part of a data set only once. A second job read half of it, and 20 MB of the rest was then on no store. Release ca881442 evicts nothing.

**Promise.** A full store evicts no only copy for a second one.

**Cause.** `tellShared` gives the other holder what it lacks on `copyTerms`, which have it evict whenever the source answers.

**Test.** `e2e/bugs/stores/second-reader-evicts-only-copies.sh`.

Open.
