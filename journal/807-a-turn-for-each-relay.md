# A turn for each relay's letters

Bug: relay-1 4

**Cause.** A freed place went to a relay that had refused nothing. Once an honest relay had refused one release, its letter took turns with thousands of a liar's.

**Fix.** The place also goes to a relay that has none. Such a letter does not move the order in which the others take turns.

**Test.** `on_a_narrow_link_a_letter_that_was_refused_once_soon_has_its_turn_again`.

**Left.** Letters from one relay still take turns among themselves.
