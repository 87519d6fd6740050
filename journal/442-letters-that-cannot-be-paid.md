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

**Refused letters** had two gaps of the same kind. On a narrow link, all 2,000 of a refusing relay were tried before another relay's one: a freed place
now goes first to a relay that has refused nothing. And a letter that was refused once stayed behind those that always are: the letters
that were set aside now take turns, half of the places every 4 s. That costs an awake payee data for as long as it has more refused letters than places.
