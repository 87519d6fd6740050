# Letters that cannot be paid give up their place

Bug: relay-1 4, which is outages 1

**How it showed.** A payee with 40 letters from a dead relay was never shown a later one from a relay that worked. The same happened
behind a relay that was cut off or silent, and behind payments for which its own relay could make no room.

**Cause.** Only a refusal freed a letter's place, and none of those letters is ever refused.

**Fix.** While letters wait for a place, the relay derives their *obstacles* afresh: relays with no link or an overdue release, and the least
amount that lacks room with no top-up coming. It passes over the letters that those hold up, without sending them. Those that are shown give up all
but half of the places to any other letter. When an obstacle ends, the passed-over letters line up again.

The trial fix set such letters aside as if refused. That sends every one over the link first, and a letter that was set aside can
hide behind the others for good. Half stay because a relay that is only slow would otherwise be started afresh for ever.

**Tests.** `cheats::letters`: dead, cut off, silent, crowded, with no room, and on a narrow link.

**Cost.** While a payer's relay takes over 2 s to answer a release, a payee with a backlog is shown at most 225 of its letters at once.

**Left.** Letters that a relay *refuses* are still tried one by one, so on a narrow link 2,000 of them delay a payment by minutes
(`a_refusing_peers_letters_are_not_all_sent_over_a_narrow_link_ahead_of_a_payment`).
