# An evacuated file's holes need the source

A tester of the core found it with `e2e/record`, seed 95108, once its tree had very sparse files. Script: `e2e/bugs/stores/evacuated-holes-need-the-source.sh`.

A file has more holes than the catalog lists, and is evacuated. A job reads all of it, or warms it, and `status` shows no store `copying`. One store is then lost, and the link is cut.
Reads of the file wait until the source is back, though the stores have all of its data and its map. That breaks `hydrated-stays`, and "a lost store costs no hydrated block". No byte is wrong or lost.
Without any loss, such a file that nobody has read yet also waits for the source, where other evacuated files don't. d25255d has neither: it kept the holes as blocks.

**The cause.** A store consulted a map only after the source had answered "gone", and never while the source couldn't be reached.
The zeros get no second copy, and a full store doesn't keep them at all.

**Fix.** A store that can't reach the source gets the map from the others, and one that has a map looks there before it asks the source. So the zeros need no copy: the map has two.
Test: `store.TestAKeptMapAnswersWithoutTheSource`.

**Cost.** One more look at the index for each cold block of a file of over 16 MiB. An outage's end also fetches the map of each such file that a read was waiting for.
