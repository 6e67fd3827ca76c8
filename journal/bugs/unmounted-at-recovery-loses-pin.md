# A recovery gave the driver its holds only once

Found by a tester of the source's holds. Script: `source-holds/unmounted-at-recovery-loses-pin.sh`.

A `directory` source recovered while its file system was unmounted, and never held the pinned copy again. Holding again was a step of the catalog's recovery, so it
also never ran when only the driver's state was lost, damaged or old.

It is now a standing rule. A snapshot that the catalog has, that a destination needs and that the driver doesn't list counts as held and in doubt. So reads wait,
`holds` lists it, and `holds break` ends it, with no code of their own. The source gives it to the driver before each snapshot and every 2 s, until the driver has it or
proves it gone. No hold in doubt is released meanwhile, since the site may keep one mark for two adoptions of a directory.

Test: `TestADriverThatHasLostItsStateGetsItsHoldsAgain`.
