# Names are remembered, and looked up ahead

**Problem.** With the first of two name servers silent, each look-up takes 5 s, and the chain's client gives up after 5. A
relay's new leader had not served 40 s after a failover. It now serves 0.7 s after.

| option | verdict |
| --- | --- |
| Look each name up once | A replacement machine takes over a name, so links would never find it. |
| A resolver library with a cache | It still waits when an answer expires, and ignores the system's other sources of names. Not tried. |
| Use the last answer, and ask again in the background | Chosen. Look-ups get threads of their own, as they could fill the eight that disk work shares. |

That alone failed the test: a follower has never dialled the chain, the towers or other relays. So it looks them all up ahead.
A process that starts while the name server is dead still waits once for each name, as every wallet command does.
