# A wipe and a restart hang a retirement

**Found by** a reader of the code, and shown by a fixer. While `retire` waited for a store, the catalog nodes were wiped and the store restarted. `retire` then waited for ever, and said nothing.

**Promise.** `retire` returns when the store can be switched off, and says what it waits for.

**Cause.** Only the catalog nodes' state and the store's memory had the retirement.

**Fix.** `AwaitRetired` asks again when the site lists the store as staying, and prints a refusal. It costs nothing. If the operator has stopped waiting, the store stays in service, and `status` shows that.

**Tests.** `TestAForgottenRetirementIsAskedForAgain` and `e2e/bugs/pins/wipe-and-restart-hang-a-retirement.sh`.
