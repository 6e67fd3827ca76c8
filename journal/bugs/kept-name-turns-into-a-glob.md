# A kept name turns into a glob

A name that exists is never a pattern, and a rule decided that anew in each snapshot. So once a kept file called `*` was deleted, its rule fetched the whole directory.

**Fix.** It is decided when the rule is made: a doubled slash in the stored path ends the names that are plain. Escaping them would have cost a listing for each, in place of a lookup.

**Tests.** The script, and `TestFixMarksTheLastPlainNameThatLooksLikeAPattern`.

**The cost.** Nothing records what an earlier release's rule meant, so it is matched as before until `keep` is run again (`Rule.fixed`). Reading it in the new way would have dropped names such as `[id].js`.
