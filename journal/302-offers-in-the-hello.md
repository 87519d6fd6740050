# Offers in the hello

**Problem.** An offer seals its expiry, and the height comes from towers in the greeting. So paying took three exchanges. With the draft
in the greeting ([300](300-three-exchanges.md)) it took four for a phone that has letters too, as its offers came behind the claim.

The phone now guesses the height, and the relay checks the guess.

| Who stops a wrong guess | Why, or why not |
| --- | --- |
| The phone, against fresh heights, before it signs | It must then hold back a binding proposal until towers answer, and a deep reorg can fail an honest one |
| **The relay, within 1% of the life; and the phone lets its clock add at most an eighth** | A wrong clock and a lying relay together stretch a hold by that eighth. Nothing else can go wrong |

A phone that has slept for more than three hours therefore pays in three exchanges, once.

**Buckets.** A hello cannot know its payee's bucket version, and in a large network most buckets have some record. The relay tries the
offer's spare key on them, and sends the phone back only if one opens it.

**All or nothing.** If the outbox does not fit the first datagram, none of it goes. Those left behind would wait for the first update, and take four.

**A miss.** A phone that pays and is paid in one wake is saved in three exchanges, not two. For two, the relay must sign first, and R9 then needs
the phone's split signatures for a state with claim locks that it has not seen. Two updates in one greeting would do it, with two unfinished
updates on the phone. We kept that out of closes and backups, and let the payee's wait come first.

Outcomes that the phone has not heard are left out of the first update, so that its guess holds. Such a wake takes one more update.
