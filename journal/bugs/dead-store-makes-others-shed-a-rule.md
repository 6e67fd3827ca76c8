# A dead store makes the others shed a rule

**Found by** the tester of the core. With one store of three killed and a rule at 97% of its room, 10 to 17 of its 74 files lost both copies.

**Cause.** The other two took the dead one's part, and passed their limit for marks. Each shed its oldest marked segments, which had the same blocks.

**Fix.** A store that must shed first takes the blocks that their owner has. It sheds others only after a further round of its marked segments has found too few of those.

**Tests.** `TestMarkedBlocksOverTheirLimitShedSecondCopiesFirst`, and the script.

**Cost.** Evicting a marked segment waits up to 0.5 s more while the store is over its limit. The rule is still `failing` meanwhile.
