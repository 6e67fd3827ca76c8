# Where the burst's time goes, now that plans take turns

## The questions for many machines

1. What is the full storm's p99 beside e58bbfc4's, on one link? [The last sitting](where-the-time-goes-with-plans.md) had two different ones.
2. Similar's first 50 s passed with nobody ready. Do turns for large plans, and one front for a region, end that? One machine has neither 30 environments nor 56 small stores.
