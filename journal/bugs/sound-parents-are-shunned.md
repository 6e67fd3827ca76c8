# A fault further up a feed makes a worker shun its sound parents

Found by a developer, when `feed.TestABadParentCostsAMoment/crawling` failed in CI: 7.78 s of simulated time, where it allows 7.64 s. d25255d has the same code.

**The cause.** A child that gave up on a parent avoided it for 4 s, even if that parent was only waiting for a crawling machine above it, and even after it had brought the next packs.
With its sound parents avoided, the child went to those that it knew to be bad, again and again. The feed's tree is random, so about one run in a hundred had a chain of these.

**Fix.** A parent that only waited is no longer avoided once it brings a pack. Among parents that are all avoided, it comes before one that has itself failed.
Test: `feed.TestAParentThatOnlyWaitedComesBeforeOneThatFailed`. The test that failed is unchanged.

| Code | Runs of that case | Over 6.5 s | The longest |
|---|---|---|---|
| Before | 907 | 18 or more | 8.8 s |
| With only the order among avoided parents, which wasn't enough | 3,505 | 3 | 7.6 s |
| With both | 2,983 | 0 | Under 6 s |

**Cost.** None is known. No run on real processes showed the bug.
