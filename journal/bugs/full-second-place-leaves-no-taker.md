# A full second place leaves no taker

Found by the tester of the source. A taker that restarted on a full shared file system became a reader, so nothing could be released.

**Cause.** A new reign needs new blocks.

**Fix.** It takes them from the room that is set aside for the catalog's copy.

**Test.** The script.
