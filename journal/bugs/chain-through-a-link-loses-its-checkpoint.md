# A chain through a link loses its checkpoint

- **Found by** the tester of clients and connectors.
- **How it shows.** Two jobs of a singleton chain give one `DIR` as `$HOME/kept` and as `kept`, where the home is reached through a link. The first is cancelled. The second starts without its checkpoint, replaces that, and succeeds.
- **Cause.** [The wait](singleton-chain-loses-its-checkpoint.md) goes by a hash of the path as it was spelled, and a relative one starts from the directory's real path.
- **Test.** `e2e/bugs/layers/chain-through-a-link-loses-its-checkpoint.sh`.

Open.
