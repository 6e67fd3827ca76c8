# Unaligned rows took whole blocks

The tester of the read path found it. Random reads of 19 MiB took 91.

**Cause.** A read of 17 pages, or one across two blocks, asked for whole blocks.

**Fix.** It asks for its part of each.

**Test.** `TestARandomReadOfSeventeenPagesOrTwoBlocksBringsOnlyItself`.

**Cost.** A small read across two blocks makes two calls at once.
