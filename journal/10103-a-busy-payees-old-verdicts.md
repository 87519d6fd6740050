# A busy payee's old verdicts

**Found** on the jam's rig, where delivered payments went unshown for up to 128 s after a merchant had dialled again. An independent test of the limits added, by reading, that one greeting could overflow a phone's queue.

**Cause.** A greeting repeats 16 unacknowledged deliveries. The rest waited until no letter was shown, which for a busy merchant is never. And a phone with no open channel got all its verdicts at once, of which about 58,000 fill the queue and end the link.

**Fix.** Portions no longer wait for an empty mailbox, and only the link's own word sets their pace.

- An acknowledged portion is followed by one four times as large, up to what the link carries in 4 s.
- With no acknowledgement, as while towers refuse the diary's pages, a link that has proved wide gets a quarter of its width, provided that the phone has spoken since the last portion. Any other gets 16 each 2 s, or each 4 s beside letters.
- A greeting has at most 1,024 verdicts whose locks are gone. The rest join the portions.

**Not built:** an event from the transport when its queue drains. Every driver and the simulator would need it, and acknowledgements already say more.

**Tests.** `flights/verdicts.rs`.
