# A slow copy in was blamed on the destination

- **Found by** the work on layers.
- **How it showed.** While a large `DIR` was copied in, `run` said that the destination was busy or lacked its stores, and said so again at its end.
- **Cause.** It knew of no other reason to wait for the agent's answer.
- **Fix.** The agent says which layers are starting, and how long one took.
- **Test.** `TestTheLifeOfALayer`.
- **Cost.** Two more fields in the agent's protocol.
