# The manual's `rsync` wrote through a link

- **Found by** the tester of the fixes to writable layers. It was never released.
- **How it showed.** A job had put a directory in the place of a link, and the link's target was overwritten at the source.
- **Cause.** `--no-implied-dirs` and `--ignore-existing` both follow links there.
- **Fix.** The recipe first looks for a link or file in the place of a directory, and stops at one.
- **Test.** `TestKeptWrites` and `e2e/bugs/layers/recipe-writes-through-a-replaced-link.sh`.
- **Cost.** Such a link has to be moved by hand.
