# A view outlived its layer

- **Found by** tracing one failure of `TestLayersAndKills` on a very busy machine. Its log was lost, so this cause is likely but not certain.
- **How it showed.** A view and its pin stayed for ever, though their job had ended.
- **Cause.** An agent that died between removing a layer and releasing its view left a use that only that layer's end would release.
- **Fix.** The next agent releases such uses.
- **Test.** `TestAViewGoesThoughItsLayerWentFirst`.
- **Cost.** None.
