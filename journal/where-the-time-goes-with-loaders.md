# Where the burst's time goes, with loaders

## The questions for many machines

On one machine the loader takes five mounts from 10.8 s to under 5, and sixty gain almost nothing. Neither is the main job.

1. What do the loader and one compression give the full storm, and workers with machines of their own? What is the bottleneck then?
2. Does the site still collapse under Similar? One machine starves the clients along with the stores, so it can't tell.
