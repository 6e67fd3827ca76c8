# A lost `taker.json` refuses every handover

Found by the tester of the source. With that file damaged, no verb brought back a taker. A lost token did the same.

**Cause.** `Handover` had no case for it, and `Found` needed an absent place.

**Fix.** The taker knows its own reign by number, and any machine can succeed an unnamed one. `--first` replaces a place without a token, and inherits from it. A successor also inherits once before it seizes the token, so one that can't leaves the taker in place.

**Test.** `TestADamagedReignHasASuccessor`, `TestAMachineThatCantInheritLeavesTheTakerInPlace`.
