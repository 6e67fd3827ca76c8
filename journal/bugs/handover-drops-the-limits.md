# A handover drops the limits

Found by the tester of the source. The caps and weights of `limit` were gone.

**Cause.** Each role made its link server from the config.

**Fix.** A machine keeps them from one role to the next.

**Test.** `TestTheHeadAndTheLimitsOutlastTheTaker`.
