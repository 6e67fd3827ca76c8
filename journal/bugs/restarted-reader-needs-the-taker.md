# A restarted reader needs the taker

Found by the tester of the source. It never served a snapshot that is a mount of its own.

**Cause.** Only a copy of the taker's state began the walk that such a mount needs.

**Fix.** The reader begins it by itself.

**Test.** The script.
