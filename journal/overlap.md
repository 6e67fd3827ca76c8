# Do the storm's phases overlap?

## The question for many machines

Runners, joints and relayed listings were each built for the storm and measured on one machine, where no network fills and the site shares its workers' cores. So it can't say whether the shared set is hydrated by
second 3, listings end by second 2, and the first jobs fill the link from second 12. The quarter storm is the smallest rig with the full one's ratios. It is asked first, with c593eaaa in the same sitting.
