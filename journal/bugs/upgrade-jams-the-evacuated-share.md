# An upgrade jams the evacuated share

**Found by** the tester of the operator's tools. Evacuated data grew from 33% to the whole share, and every store stayed `copying`.

**Cause.** A store without room refused a whole call, even for the blocks that it kept already. So no third copy was ever proved to be one.

**Fix.** After such a refusal, a repair asks again for just those.

**Tests.** `TestThirdCopiesGoThoughTheShareIsFull`, and the script.

**Cost.** Two more calls for each refusal.
