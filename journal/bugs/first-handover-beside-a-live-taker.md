# `handover --first` beside a live taker

Found by the tester of the source. After `follow` was changed on a reader first, `handover --first` there made a second taker, and the old one released a pinned copy.

**Cause.** The reigns' place was named by a hash of `follow` and the CA.

**Fix.** A machine remembers its place. `handover` is refused while a machine answers as the taker of a reign that the place here doesn't show. See [One taker](../one-taker.md).

**Test.** `TestNoConfigMakesASecondTaker`, `TestAPlaceOutlastsItsSheltersName`.
