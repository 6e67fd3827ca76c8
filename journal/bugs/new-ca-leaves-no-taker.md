# A new CA leaves no taker

Found by the tester of the operator's tools. After the steps for a new CA, no snapshot came.

**Cause.** As in [first-handover-beside-a-live-taker](first-handover-beside-a-live-taker.md).

**Fix.** The same. The taker leaves a name in the place, by which a new reader finds it.

**Test.** `TestAPlaceOutlastsItsSheltersName`.
